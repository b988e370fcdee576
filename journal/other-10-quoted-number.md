# The screen-pop quoted a large number

- **Found by:** an independent test (a model).
- **Symptom:** A live event showed it in quotes, and a reload did not.
- **Cause:** `JSON.stringify` writes an `ExactNumber` as a string.
- **Fix:** The page shows its text. One inside an object or array is still quoted, both live and after a reload.
- **Test:** `screen-pop.test.ts`, in Chromium.

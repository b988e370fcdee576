# The screen-pop quoted a large number

- **Found by:** an independent test (a model).
- **Symptom:** A live event showed it in quotes, and a reload did not.
- **Cause:** `JSON.stringify` writes an `ExactNumber` as a string.
- **Fix:** The page shows its text. An object, an array and the snapshot pass through the SDK's `formatJson` and `parseJson`, which it now exports.
- **Test:** `screen-pop.test.ts`, in Chromium.

# Repeating a search in History did nothing

- **Found by:** an independent test of the console (a model).
- **Symptom:** The rows stayed as they were for up to 10 s.
- **Cause:** An unchanged URL fires no `hashchange`.
- **Fix:** The form fires it.
- **Test:** `console.test.ts`, "repeats a search".

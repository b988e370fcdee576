# The console showed an ended call as offline

- **Found by:** an independent test of the console (a model).
- **Symptom:** During an outage, an ended call had the status `offline` and an empty owner.
- **Cause:** Any response to the call's read won over its journal.
- **Fix:** A closed journal wins over an offline response.
- **Test:** `console.test.ts`, "shows an ended call as ended".

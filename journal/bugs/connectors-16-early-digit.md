# The assistant ignored a digit before its gather

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** The caller heard the menu again.
- **Cause:** Nothing handled `dtmf.received`.
- **Fix:** A digit that matches a rule transfers the caller at once.
- **Test:** `assistant.test.ts`.

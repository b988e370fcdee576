# The console failed behind a proxy's path prefix

- **Found by:** an independent test of the clients (a model).
- **Symptom:** The page loaded no script.
- **Cause:** Its files and requests had absolute paths.
- **Fix:** They are relative.
- **Test:** `console.test.ts`, "works behind a proxy's path prefix".

# A drain's error outlived its token

- **Found by:** an independent test of the console (a model).
- **Symptom:** It was still shown after a sign-in with another token.
- **Cause:** The Cluster page was created once for each tab.
- **Fix:** Signing out replaces it.
- **Test:** `console.test.ts`, "shows no error of an earlier token's drain".

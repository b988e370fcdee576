# `recover --yes --plan ID` succeeded with any id if nothing was lost

- **Found by:** a review of the code (a model).
- **Cause:** The command returned on an empty plan before it compared the id.
- **Fix:** It fails unless the id is the current one.
- **Test:** `RecoverCommandTest`

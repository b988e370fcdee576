# The console's graph named an agent who had left

- **Found by:** an independent test of the console (a model).
- **Symptom:** A live call's box showed its first agent, and cut off the current one.
- **Cause:** It listed every leg that the call ever had.
- **Fix:** It lists the legs that have not hung up, if there are any.
- **Test:** `console.test.ts`, "names only the remaining agent".

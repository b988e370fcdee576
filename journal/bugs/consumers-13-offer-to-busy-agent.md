# The router offered a caller to an agent whose call was offline

- **Found by:** an independent test of consumers (a model).
- **Symptom:** The agent had two calls.
- **Cause:** An agent was busy only if a read had returned the call.
- **Fix:** Events decide who is busy.
- **Test:** `queue-router.test.ts`.

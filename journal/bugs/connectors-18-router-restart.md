# A restart of the router reset the idle order and the rest period

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** The agent who had just hung up got the next call.
- **Cause:** The times of the last hangups were only in memory.
- **Fix:** It reads them from the call history, 32 agents at a time (1,000 concurrent searches timed out on a loaded machine), and makes no offer in its first 2 s.
- **Test:** `queue-router.test.ts`.

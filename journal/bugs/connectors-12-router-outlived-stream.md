# The router outlived its stream

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** After a restore it ran and routed nothing.
- **Cause:** Nothing awaited the consumer's `done`.
- **Fix:** It exits with the stream's error, and makes no offer while it is disconnected.
- **Test:** `queue-router.test.ts`.

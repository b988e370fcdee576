# The router gave no rest after a very short call

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** Rests were as short as 1 s.
- **Cause:** It noticed only calls that a read found active.
- **Fix:** Each `leg.hangup` of an agent starts the rest.
- **Test:** `queue-router.test.ts`.

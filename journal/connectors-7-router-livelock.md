# Under steady arrivals, the router offered no call

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** No offer in 30 s, with idle agents.
- **Cause:** It read each changed call in turn before any offer, and calls changed faster than that.
- **Fix:** It derives the calls from their events (`live-calls.ts`), reads a call only to offer or dequeue it, and does that concurrently.
- **Test:** `queue-router.test.ts`.

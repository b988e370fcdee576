# A standby with tickets ends at its first reconnect

- **Found by:** an independent test of streams (a model).
- **Symptom:** `consumeWithTickets` over SSE failed with 400 when a ticket with `standby=true` expired.
- **Cause:** The SDK sent `Callswitch-Resume-Epoch`, which excludes `standby`.
- **Fix:** It omits the header for such a path.
- **Test:** "names no epoch when it reconnects with the ticket of a standby" in `partition-ownership.test.ts`.

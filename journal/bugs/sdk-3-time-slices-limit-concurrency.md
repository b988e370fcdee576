# Time slices limited the concurrency of a busy Node.js process

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** With 12 ms of other work in each turn of the event loop, `concurrency: 200` handled 411 events/s instead of 4,478. No release had this.
- **Cause:** The fix of the starved keepalives woke one waiting handler per turn.
- **Fix:** A slice wakes waiters in order until its time is used. Waking all at once would let the first consumer with a backlog starve the others.
- **Test:** `time-slices.test.ts`.

# Synchronous handlers starved keepalives

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** TypeScript instances took partitions from each other and repeated most of a backlog.
- **Cause:** The dispatchers awaited only microtasks.
- **Fix:** All consumers share a time slice of 10 ms for each turn of the event loop. The cost, two clock reads for each handler, was not measured.
- **Test:** `partition-ownership.test.ts`.

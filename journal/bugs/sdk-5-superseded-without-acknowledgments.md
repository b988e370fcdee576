# A superseded consumer with nothing to acknowledge kept running

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** Behind a slow event, a manual acknowledgment or a long acknowledgment interval, it started up to 1,989 handlers beside its successor.
- **Cause:** `superseded` waited behind the backlog, and only shared consumers sent keepalives.
- **Fix:** A consumer that is not shared acknowledges offset 0 if it has a backlog and has posted nothing for a second. That costs at most one request a second. In Java, a backlog is a full buffer; with less, the stream is still read.
- **Test:** `PartitionOwnershipTest`, `partition-ownership.test.ts`.

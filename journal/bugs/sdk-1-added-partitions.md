# Running instances ignored the added partitions of a recreated subscription

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** After a deletion and a creation with 8 partitions instead of 4, partitions 4 to 7 had no consumer, and nothing reported an error.
- **Cause:** Both SDKs read the partition count once.
- **Fix:** They compare the count in the response to each acknowledgment, and start the missing streams.
- **Test:** `PartitionOwnershipTest`, `partition-ownership.test.ts`.

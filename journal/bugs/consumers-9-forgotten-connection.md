# A proxy's error ended a shared consumer

- **Found by:** an independent test of consumers (a model).
- **Symptom:** A temporary 404 after a seek ended it.
- **Cause:** Each wait for a partition forgot that the consumer had connected.
- **Fix:** The instance stores that fact.
- **Test:** `partition-ownership.test.ts` and `PartitionOwnershipTest`.

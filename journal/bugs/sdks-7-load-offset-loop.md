# Instances with loadOffset took a subscription from each other

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** Six instances handled nothing in 45 s.
- **Cause:** The holder closed its connection before the gateway had validated the loaded offset.
- **Fix:** It keeps that connection and its keepalives until the next one is ready.
- **Test:** `partition-ownership.test.ts` and `PartitionOwnershipTest`.

# A stop during a reconnect lost its acknowledgment

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** The next instance repeated events, and Java reported success.
- **Cause:** The consumer's own connection attempt had replaced its epoch, and Java discarded the result.
- **Fix:** The stream stays open until the last acknowledgment, which waits up to 10 s for the new epoch. A failure fails the stop.
- **Test:** `partition-ownership.test.ts` and `PartitionOwnershipTest`.

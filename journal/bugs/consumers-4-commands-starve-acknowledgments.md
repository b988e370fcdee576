# Pending commands stopped acknowledgments

- **Found by:** an independent test of consumers (a model).
- **Symptom:** A healthy instance lost its partition.
- **Cause:** Acknowledgments counted against the client's limit of pending requests.
- **Fix:** They are exempt, and have their own connections and retry budget in Java. They still count against a node's quota of requests a second.
- **Test:** `partition-ownership.test.ts` and `PartitionOwnershipTest`.

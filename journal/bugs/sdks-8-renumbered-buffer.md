# Buffered events came twice after a recovery (sdks-8, connectors-1, consumers-10)

- **Found by:** an independent test of the SDKs, connectors and consumers (a model).
- **Symptom:** Handlers got buffered events again under new offsets. A release during a reconnect also caused `cursor_conflict`.
- **Cause:** A reconnect started at the handled offset, and dropped resent events by comparing offsets.
- **Fix:** It starts at the received offset, which no acknowledgment passes. Java no longer takes a renumbered cursor as covering its buffer.
- **Test:** `partition-ownership.test.ts` and `PartitionOwnershipTest`.

# A superseded Java consumer kept running

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** It handled 9,208 hangups beside its successor.
- **Cause:** Only shared consumers acted on a refused acknowledgment, and `superseded` waited behind the backlog.
- **Fix:** A gateway's permanent refusal of an acknowledgment ends any consumer. The overlap is about one acknowledgment interval.
- **Test:** `PartitionOwnershipTest`.

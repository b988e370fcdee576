# A replay opens all its segments at once

- **Found by:** a review of the journal (a model).
- **Symptom:** Nothing enforces that they fit the reserve of descriptors. See [the earlier work](../decisions/descriptor-budget.md).
- **Cause:** Only the distance between checkpoints limited a replay, and a checkpoint can be overdue.
- **Fix:** A replay ends after 256 segments. A query continues with another replay, and a checkpoint is written where the replay ended.
- **Test:** `SegmentLogTest.keepsReplayWithinDescriptorReserveIfCheckpointIsOverdue` and `LiveCallsTest.answersAQueryThatNeedsMoreSegmentsThanOneReplayOpens`.

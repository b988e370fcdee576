# A replay opens all its segments at once (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Nothing enforces that they fit the reserve of descriptors. See [the earlier work](descriptor-budget.md).
- **Open:** No further fix was tried. `SegmentLogTest.keepsReplayWithinDescriptorReserveIfCheckpointIsOverdue` is an expected failure.

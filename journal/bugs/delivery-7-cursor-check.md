# A frozen instance keeps its partition at the acknowledgment limit

- **Found by:** an independent test of delivery (a model).
- **Symptom:** No takeover within 45 s, and `last_ack_time` advanced with no input.
- **Cause:** At that limit the gateway saved an acknowledgment of its own at each heartbeat.
- **Fix:** It sends a `CursorCheck`, which saves only if the cursor can move.
- **Test:** `StandbyTest.takesThePartitionOfAFrozenConsumerAtTheLimitOfAcknowledgmentsAboveTheCursor`.

# A refused connection supersedes the running consumer

- **Found by:** an independent test of delivery (a model).
- **Symptom:** A connection that raced with an acknowledgment got 409 `cursor_conflict`, and the running consumer got `superseded`.
- **Cause:** The log entry of a connect did not have the checked offset.
- **Fix:** In format 3, the connect fails with no effect if the cursor has passed that offset. The gateway then checks the offset against the new cursor.
- **Test:** `SubscriptionStreamTest.supersedesTheConsumerOnlyIfItsConcurrentAcknowledgmentLeavesTheOffsetValid` and `SubscriptionsTest.refusesAConnectAboveItsMaxCursorWithNoEffect`.

# A paused gateway's standby supersedes a healthy consumer

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** After a pause of about 5 s of a standby's gateway, it took the partition, and events were handled twice.
- **Cause:** The gateway judged the holder's silence by its stale replica, and the connect checked only the epoch.
- **Fix:** In format 3, the connect names the last acknowledgment that the gateway saw, and fails if there is a later one. The standby then waits again. A report that ends a silent balanced connection, from its gateway or from the feed's leader, has the same condition.
- **Test:** `StandbyTest.takesNoPartitionWhoseAcknowledgmentTheGatewayHadNotApplied` and `endsNoConnectionWhoseAcknowledgmentTheGatewayHadNotApplied`.
- **Open:** Without `balance=true`, the report has no condition, so a feed leader that resumes from a pause can end a healthy connection. `SubscriptionsTest.keepsUnbalancedConnectionAfterPausedLeaderResumes` is an expected failure.

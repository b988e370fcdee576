# A paused gateway's standby supersedes a healthy consumer

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** After a pause of about 5 s of a standby's gateway, it took the partition, and events were handled twice.
- **Cause:** The gateway judged the holder's silence by its stale replica, and the connect checked only the epoch.
- **Fix:** In format 3, the connect names the last acknowledgment that the gateway saw, and fails if there is a later one. The standby then waits again. A report that ends a silent balanced connection, from its gateway or from the feed's leader, has the same condition.
- **Test:** `StandbyTest.takesNoPartitionWhoseAcknowledgmentTheGatewayHadNotApplied` and `endsNoConnectionWhoseAcknowledgmentTheGatewayHadNotApplied`.
- **Second cause:** A feed leader counted its own pause toward the session timeout of a failed gateway's connections. It now restarts those timers if over 2 s have passed since its last check. `SubscriptionsTest.keepsUnbalancedConnectionAfterPausedLeaderResumes` shows it.

# A gateway with a full disk keeps its subscriptions

- **Found by:** an independent test of delivery (a model).
- **Symptom:** No standby took over within 60 s.
- **Cause:** The leader ended only the connections of an unreachable gateway, and an unavailable one can submit no operation.
- **Fix:** In format 3, a replica's `SpaceReport` says that it is unavailable, and the leader then treats it as failed.
- **Test:** `SubscriptionsTest.endsTheConnectionsOfAReachableGatewayWithAFullDisk`.

# A leaderless controller failed every health check

**Found by:** an independent test of clients' histories (a model).

**Symptom:** With two of six switch nodes down, every gateway failed `/servingz`, so the load balancer refused all traffic.

**Cause:** Readiness required every local replica to have caught up, and every node is a learner of the controller.

**Fix:** An online learner stays ready while the controller lacks its majority. `/servingz` also ignores any other group without a
majority, so that commands pass a gateway while the feed is down.

**Cost:** None.

**Test:** `StaleNodeTest.staysReadyAndRestartsWhileTheControllerHasNoLeader`.

# `status` showed a gateway as `online` while it lacked events

**Found by:** an independent test of recovery (a model).

**Symptom:** A gateway with a full disk, or one that was copying its events, was `online` while its `/readyz` failed.

**Cause:** A node's report considered only the Raft logs, and not the feed replica's own availability.

**Fix:** The report is ready only if `NodeActivity.isFeedAvailable`, as `/readyz` is.

**Cost:** None.

**Test:** `ControllerTest.reportsANodeWithAnUnavailableFeedAsCatchingUp`.

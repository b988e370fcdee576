# A rebuilt node replayed the history of tokens

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** While a node with a new disk caught up, long-revoked tokens worked and valid ones got 401.

**Cause:** Every intermediate state of the controller's log reached the `TokenRegistry`.

**Fix:** `TokenLoader` passes tokens on only once the replica has caught up. Without a leader, it uses the stored state if no
reachable member reports a newer one.

**Cost:** While the controller has no leader, a restarted node answers 503 for 1 s more, and for another second if its state
is outdated.

**Test:** `StaleNodeTest.checksNoTokenUntilItHasCaughtUp`.

# A restarted node answered 401 to a valid token

**Found by:** an independent test of recovery (a model).

**Symptom:** A token that was created while a node was down got 401 there just after its start, which ends an SDK consumer.

**Cause:** The node checked tokens against its stored state before it had caught up.

**Fix:** That of operator-6. A node that is cut off had the same fault, so it answers 503 to an unknown token.

**Cost:** An invalid token gets 503 on such a node.

**Test:** `StaleNodeTest.checksNoTokenUntilItHasCaughtUp` and `rejectsNoUnknownTokenWhileItIsCutOff`.

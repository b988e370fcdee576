# A removed node accepted revoked tokens

**Found by:** an independent test of the operator's tools (a model). A test of limits found it too (limits-1).

**Symptom:** Through a removed node, a revoked token read and ended calls, and forced a recovery.

**Cause:** A removed node gets no further controller state but kept using its tokens, and members served any peer with the secret.

**Fix:** `TokenLoader` unloads the tokens of a removed node, which then answers 503. Members drop a non-member's call requests,
feed messages, controller changes and recovery reservations. They still answer its queries and replication messages, from which it
learns of its removal.

**Failed attempt:** The first filter also dropped a node's messages to itself, which stopped streams on the feed's leader.

**Cost:** None.

**Test:** `StaleNodeTest.checksNoTokenAfterItsRemoval` and `RoutedNetworkTest.dropsTheRequestsOfARemovedNode`.

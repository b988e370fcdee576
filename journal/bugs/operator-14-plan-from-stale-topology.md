# `recover` through a stale node ended the calls of healthy shards

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** Through a gateway that had missed three additions, the plan listed the new nodes as lost, and 35 of 132 live calls ended.

**Cause:** The plan used the local topology, and counted a voter outside it as one that had answered with no disk.

**Fix:** The query goes to every reachable peer, each report has its node's topology, and the plan uses the newest. If members of that
topology that this node does not know are silent, the plan is empty and names a node to ask. The first version of the fix never filled in
the report's topology, so a stale node always refused; the test showed that.

**Test:** `RecoveryTest.plansFromNewestTopologyThroughNodeThatMissedAdditions`.

**Second fix:** The stale gateway then answered 503 to every request, because it [could not check tokens](operator-6-replayed-tokens.md) while a peer had a
newer state, and no leader could send that state. It now asks that peer for it. The test is
`StaleNodeTest.takesTheNewestTokensFromAPeerWhileTheControllerHasNoLeader`.

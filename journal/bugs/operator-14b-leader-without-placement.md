# A rebuilt node kept healthy shards offline while the controller had no leader

**Found by:** the black-box script of [operator-14](operator-14-plan-from-stale-topology.md), on a machine so busy that it caused elections.

**Symptom:** Two of six switch nodes lost their disks, and with them the controller's majority. 42 of the 140 calls in healthy shards were then `offline` until `recover`.
One run of release 0.3.0 had none.

**Wrong guesses:** A gateway's stale topology; but all three gateways gave the same answers. A return of leadership after the warm-up; but none happened in a run
without elections. Pausing each other node for 3 s then gave the two nodes six shards.

**Cause:** The healthy shards rebuild their replicas on the empty node, which then votes. It has no controller state, so it is offline. `LeadershipMover` skipped every
group with no placement, so that node never handed off a shard that it had won.

**Fix:** A node that cannot serve a shard hands it off with or without a placement.

**Test:** `StaleNodeTest.handsOffAShardThatItWinsWithoutAnyState`.

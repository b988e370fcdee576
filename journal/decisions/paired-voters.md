# The two voters of a move share one vote

**Problem.** A move promotes the new voter and then removes the old one. With three sites, both are in the same site, which has two of four votes meanwhile.
Seed 615107 cut that site off, and two shards stayed offline until the cut ended. The window is longer than the two commits suggest: a leader still promotes a learner
in the 300 ms before it notices that the learner's site is gone. One seed in 20,000 hit it, and any drain or rebalancing opens it for many shards.

| Option | Result |
| --- | --- |
| Remove first, then promote | Two voters remain, so the loss of either *other* site stops the group. That is worse. |
| Joint consensus | No window. It needs a second set of voters in every quorum, in recovery and in the witness check. |
| **A pair with one vote that needs both** | The same quorums as joint consensus for the exchange of one voter, in about 50 lines. Each plain majority is still a quorum, so the witness check and release 0.3.0's logs need no change. |

Only the last was built. `MembershipChanger` has the safety argument. A configuration with no pair costs one more branch per commit, which was not measured.

**What remains.** A node that restarts during the move still needs answers from three of the four voters. The rebuild of an empty disk removes the old voter first, because a node never has two votes.
A review (a model) found two more, both only while a pair exists:

- `recover --moved` on copies from that moment counts three of four voters as the majority in its check for outdated copies, although two can elect. The witness check still applies.
- If both of the pair are lost for good, and the goal changes to a third node before the removal is proposed, the pair cannot dissolve. The group serves on its other two voters, and is not repaired.

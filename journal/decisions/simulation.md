# The whole-cluster simulation

## Decisions

**Who sees every event.** The checker needs one unfiltered consumer that never misses an event. A real consumer cannot be
that, once the size cap may expire its cursor during a fault. So the simulation listens to every feed replica directly. That
also compares the replicas byte for byte at each offset.

**A few fault types per seed.** With all 27 types in every run, rare pairs would seldom meet and some node would always be
down. Each seed draws 2 to 11.

**Planted bugs.** Flags in production code were ruled out. Decorators cannot reach the classes that `Node` creates, and
message rewriting covers only the join timer. The tests therefore insert hooks with the JDK's class-file API, all in one class
loader, so that the JIT warms up once. With random fault types, the first failing seeds for the seven bugs were 6, 25, 1, 14,
10, 1 and 87, and the test took 84 s. The failure at 87 was only a `NullPointerException` in a state that the bug had made
possible, which proves nothing about lost data. Each bug now names its symptom and the faults that expose it. The first
seeds became 7, 12, 1, 6, 2, 1 and 17, in about 30 s with the build.

**Cost.** 2,500 seeds took 611 CPU-seconds, or 0.24 s each; the first 100 took 0.88 s each, because of the JIT. The profile is
flat: no method is above 5%.

## Bugs that it found

| First seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 14 | A phone heard one playback twice | Its leg left a conference and rejoined it while a prompt for the whole call ran. The reference model had the same rule, so only the phone's own record could show it. | A join finishes such playbacks |
| 21 | A correct bill disagreed with the phone | The phone's record kept an answer that followed its hangup | The record ignores it |
| 5 | A consumer never caught up | Its gateway's disk had stalled, but the gateway still applied entries from memory and sent heartbeats | A replica with a stalled disk is not caught up, so the gateway closes its streams |
| 342 | The feed stopped with 2 of 3 voters up | A follower installed a snapshot older than the leader's membership, and looked for the missing events only on that snapshot's members, which were down | It also copies from the leader |
| 61 | A stream stayed paused, with no error | It was at the cap on single acknowledgments, and the events that would move its cursor had expired | It closes with `cursor_expired` |
| 292 | A removal never returned | It was sent to the removed node, which was dropped before it received the final topology | The node's own removal from the controller ends the request |
| 19 | A restarted node crashed | It received a reply meant for its previous process. Request numbers restarted at 1, so that reply could also have answered another client's request. | Numbers start at a random value |
| 48, 573 | A phone was never released | A stale directive reached a restarted trunk, or the trunk was away for longer than a release is kept | The trunk probes its legs |
| 4070 | A filtered stream stayed paused with everything acknowledged | The gateway saved the last acknowledgment, but failed in the second step, which moves the cursor over filtered-out offsets | A paused stream repeats that step with each heartbeat |
| 4936 | A command that took effect got `request_expired`, which claims no effect | The entry node resent it after the outcome of its own first attempt had expired | That case is `outcome_unknown` |
| 14559 | `cursor_expired` with nothing lost | Acknowledgments moved the cursor past a slow stream, and retention removed the acknowledged events that the stream had yet to skip | The stream asks the consumer to reconnect at the cursor |
| 55355 | A node never started again in a healthy cluster | It had stored four voters during a move, and two of them were removed, so its witness check could never reach a majority | A majority of later committed voters suffices; see below |
| 21028 | The feed stopped with 2 of 3 voters up, again | A follower had a snapshot without its events, and refused entries. The new leader had those events in its log, but could not apply them without that follower | A leader adopts a follower's commit index for earlier terms |

Most appeared only as missing progress after healing.

## Witnesses after a membership change

In seed 1281, a node crashed while its groups had four voters. One of the four was then removed and discarded, and partial
healing cut off another. The node could not reach a majority of the voters that it knew, so it did not pass its witness check,
and its shards stayed offline with 2 of 3 voters up. Seed 55355 had the same cause.

| Option | Result |
| --- | --- |
| Exclude 1281 from the fault model, because a newer voter may never have seen the disk (be736a2) | Wrong: the group had a majority, so progress was due. In every seed with a replacement, it also let all nodes start before the lasting faults began. Reverted. |
| Accept half of the stored voters if one of them leads (f56ad5d), or any leader outside them | Weaker than a majority: a deposed leader also announces leadership. In `WitnessQuorumTest`, an old disk opened with 2 of 4 answers although no voter had been removed. Reverted. |
| Answers carry each group's committed voters, and a majority of the latest ones suffices | Chosen. It is the same rule as for a group that never moved. |

Uncommitted voters do not count: a deposed leader could propose a removal, and then form a majority of three with the old disk.

## Review of the other fixes

Adopting a follower's commit index is safe. The leader reads it only from a reply of its own term, so those entries were committed
in that term or an earlier one, and its log holds them. Reads, proposals and membership changes still wait for its own first entry.

A seed stops reproducing its bug after almost any change. Each of these tests failed with its fix removed:

| Seed | Test |
| --- | --- |
| 292 | `ControllerTest.finishesOwnRemovalWithoutReceivingTheFinalTopology` |
| 342 | `ReplicaRecoveryTest.voterCopiesEventsFromALeaderThatItsSnapshotDoesNotList` |
| 1281 | `WitnessQuorumTest.startsWithMajorityOfCommittedVotersAndNoLeader` |
| 14559 | `SubscriptionStreamTest.reconnectsABlockedStreamWhoseExpiredEventsWereAllAcknowledged` |
| 21028 | `LogReplicationTest.newLeaderAppliesOnlyEntriesThatFollowerKnowsToBeCommitted` |
| 55355 | `WitnessQuorumTest.startsAfterHalfOfStoredVotersWereRemoved` |

`JoinTest`'s cycle test once failed after an unrelated change, and was altered to start each join at its owner. The failure was the
test's: in 400 runs from a gateway with different delays, exactly one join always committed and none was refused, but 111 runs
needed no restart, which the test required. Both forms are now tested.

## Large runs

Nine 8-core machines ran each range in about 6 minutes or less, at about 0.2 CPU-seconds a seed. Other changes landed between
the rows, so the same seed numbers were different runs each time.

| Commit | Seeds | Failed |
| --- | --- | --- |
| 7a14294 | 1 to 45,000 | 4936, 8502, 14559 |
| d99b2ef | 1 to 100,000 | 55355 |
| f56ad5d | 1 to 100,000 | 21028 |
| c7ed610 | 1 to 100,000 | None |
| 24a04a0 before its rebase, with the full fault model again (four machines) | 100,001 to 200,000 | None |
| 6ecf18e (eight machines) | 1 to 100,000 | None |
| ea3373d, with encoded calls and event blocks (one machine) | 1 to 60,000 | None |

Since any change reshuffles the seeds, each of these fixes was confirmed by compiling only the changed class against the failing
build and replaying the seed. The last two bugs each appeared once in 100,000 seeds, so one clean run does not exclude others
that are as rare.

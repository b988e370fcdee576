# Failure detection and elections

**Problem.** A node holds up to 192 groups. Per-group heartbeats cost MicroRaft half a core at 384 idle groups, and the
randomized timeouts of textbook Raft add up to a whole timeout to each failover. The goals are a stall of 250 ms after a
kill and 800 ms after a pause, with no elections on a busy machine.

| Decision | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| Is my leader alive? | The leader's node is reachable, and its versioned announcement lists the group. | Group ids in every heartbeat: cost per group. A protocol that puts idle groups to sleep: a lost wake-up strands a group. |
| Time base | Count local ticks. A pause of any length is one tick. | Timestamps with a correction for pauses: more state for the same effect. |
| Who campaigns? | Voters in their order of preference, 30 ms apart. One that sees a pre-vote with a shorter log starts at once. | Random delays: either slow, or split votes among 64 simultaneous elections. |
| Vote requests | Sent after the candidate's own sync. | In parallel with it: after a crash the term could be reused with a shorter log and the delayed votes. |
| Slow disks | No pre-vote starts or is granted while a vote is being synced. | Longer timeouts, which slow every failover. |
| Heartbeats outside groups | At most about 8 per tick, so the interval grows with the cluster. | A fixed 500 ms: 400 messages a second per node at 100 nodes. The price is a 3.7 s timeout at that size. |

## Measurements

Real processes: 6 switch nodes, 3 gateways, 192 shards, about 85 `originate` commands a second by HTTP, on 8 cores that
other work held at a load average of 12 to 25. The figure is the slowest command.

| Event on one switch node | Slowest command | Elections |
| --- | --- | --- |
| Cluster start | | 194, one per group, and no transfer needed |
| SIGKILL, three times | 113, 111, 132 ms | 32 each, one per shard that it led |
| SIGSTOP, twice | 570, 422 ms | 32 each |
| 32 leaderships return to a warm process, twice | 80, 63 ms | 0 |
| The same after a restart | 112 ms | 0 |
| The same after a restored backup; after an erased disk | 322; 356 ms | 2; 0 |

The cause of those 2 elections was not traced. The likely one is a voter that waited only about 160 ms for a cold
candidate, so that wait is now about 360 ms; this was not measured again. A node that is being rebuilt also missed its
heartbeats for over 1.6 s just after its start, while it led nothing.

An idle node with 192 groups and two peers uses 0.5 to 0.8% of a core after a period of load. One that has never had load
uses 2.4%. That was unexpected, for 34 wake-ups a second. A profile puts under 10% of the core thread's time in handling
heartbeats and ticks; the rest is the kernel, and Netty and protobuf code that the JIT has not compiled yet.

## Shorter stalls

The timeout is now 5 ticks instead of 6, but 8 for a peer that was two ticks late in the last 10 s. A gateway that reaches neither a
leader nor a majority closes its streams at once instead of after 0.8 s, and the feed's learners exchange heartbeats with its voters on every tick.
Four ticks were not tried, since healthy nodes on these machines can pause for 200-400 ms.

Stalls of `node-failure`, in ms. The later builds also have a cheaper shard and an SDK that leaves a silent gateway after 500 ms, so these are not the
gains of one change. Every run had 196 elections, the earlier build's too.

| Scale, cores | Switch: kill | Pause | Isolation | Feed's leader: kill | Pause | Isolation |
| --- | --- | --- | --- | --- | --- | --- |
| 0.05, 8, before | 383 | 676 | 627 | 281 | 1,295 | 1,533 |
| 0.05, 8 | 127 | 512 | 518 | 303 | 865 | 697 |
| 0.2, 8, two runs | 348, 414 | 615, 615 | 525, 482 | 297, 330 | 746, 930 | 959, 746 |
| 1, 32 (`1318274`) | 586 | 541 | 582 | 307 | 816 | 726 |

Kills miss their goal of 250 ms. Their figure includes the node's cold return 4 s later, and the two parts were not separated.

## Periodic work

| Change | Its effect |
| --- | --- |
| Repeating timers are aligned on the wall clock, so a node's ticks and its peers' heartbeats coincide | An idle core thread wakes 19 times a second instead of 54 |
| That, and a healthy controller visits its groups every fifth tick | Six idle nodes take 0.21 cores instead of 0.29. The core thread is between 1 and 2%, so the goal is missed; ZGC's director wakes 100 times a second. |
| Group ticks run in 32 slices, and followers apply their entries there | At the peak, the core thread pauses for 0.3-0.4 ms at the p99 instead of about 3 ms, for more CPU in total; see below |

A temporary patch switched the slicing alone, and took the thread CPU time of each slice with the entries that it applies. Reading that clock adds to the sliced total.

| Run | | 32 slices | One slice |
| --- | --- | --- | --- |
| `StallMeter`, 192 shards, 24,000 actions/s, three alternating runs each | Median of a slice, µs | 27, 34, 33 | 1,697, 1,402, 1,418 |
| | p99 of a slice, µs | 331, 368, 397 | 3,210, 2,755, 2,876 |
| | Share of a core, per node | 1.9-2.3% | 1.4-1.8% |
| `shift-change` at scale 0.1, 30 alternating seconds each | Median and p99 of a slice, µs | 45, 344 | 564, 1,646 |
| | Share of a core, per node | 1.8% | 0.6% |
| | Longest delivery latency of each 5 ms: median, p90 | 12.0, 23.2 ms | 11.4, 20.8 ms |

So slicing gained no latency at a tenth of the peak. It stays for the peak, where a 3 ms pause is much of the 5 ms goal; delivery latency there was not compared.
The run at scale 0.1, at a load average of 12 or more on 8 cores, had 0 elections and 0 violations.

## Two liveness bugs

Sweeps of the replication simulation found both. With the fixes, 6,000 seeds passed.

| Bug | Fix |
| --- | --- |
| A removed replica kept following a leader that had been elected again, so it never asked about its removal | A follower also forgets a leader that announces a later term |
| A relay never became idle after it missed a learner's cancellation | It drops a learner that is silent for 2 s. Dropping one as soon as it needed a snapshot was wrong: the relay no longer looked silent, so the leader never sent the snapshot. |

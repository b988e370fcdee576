# Failover: timeouts, reconnects and a node's return

**Problem.** `node-failure` stalled 250-414 ms after a kill and 659-799 ms after a pause or an isolation, against the required 250 and 600.
`site-loss` missed two limits. A temporary patch logged each stage in every process, on one clock. All runs had 0 violations.

## What the first trace showed

One run on 32 cores of which the host withheld about a fifth, so the order of the stages is informative and their lengths are inflated.

| Symptom | Cause | Change |
| --- | --- | --- |
| A pause is detected after 415-515 ms | A fixed timeout | 1 |
| A partitioned site holds its clients' requests for 1.4 s | A node shares groups with few others, and times the rest out after 1.6 s. Until then it counts as online. | 2 |
| Consumers of a paused gateway leave after 510 ms | The SDK waited 200 ms before a probe of 300 ms | 3 |
| They then reconnect over 0.5-1.3 s | The connects were committed within 40 ms. The delivery thread then ran 2 ms of queued tasks per cycle, and its first streams made the cycles long by catching up. | 4 |
| A restarted site stalls calls for 3.4 s | It was ready, and got all its shards in half a second, 2 to 3 s before its warm-up ended | 5 |
| Everything is slow for 0.5 s after a link returns | Probably the catch-up, with up to 8 MiB in flight for each of 64 groups | 6 |
| A stall of 8 s while a site flaps | By the affected actions, new calls that the earlier admission refused, having taken the cut for congestion | That admission was replaced |

**Wrong guess:** that a flapping site wins shards back and loses them again. Both flaps had only the elections of their first cut. There are about 100 when the site
also holds half of the shards of a site that has just flapped. A site's partition had 67, so the earlier 83 did not recur.

## Changes

1. **A timeout for each link,** from the jitter of its heartbeats: 300 ms at least, and 1 s at most. The round trip does not enter it, since it does not change the gaps between messages.
   Campaign delays already included it. Heartbeats stay at 100 ms.
2. **Fast heartbeats from all nodes for 1.2 s after a timeout.** The existing request for an interval carries it, so release 0.3.0 answers too. Fast heartbeats at all times would cost 2,000 messages a second per node at 100 nodes.
3. **The SDK probes after 50 ms of silence,** but an idle gateway no more often than before.
4. **Queued tasks get up to twice the time of the rest of the cycle,** at most 20 ms. Running one batch's results as one task was rejected: they could overtake the feed's events in the same queue.
5. **Shards return after the warm-up, doubling each second.** Two accidents had paced them before: a handoff makes its target briefly not ready, which restarted the 2 s of stability, and a scan that found nothing slept for 500 ms.
6. **One budget for a node's catch-up to distant voters.** A fixed rate cannot drain a backlog at ten times the load, and a window gives a rate that depends only on the distance. So it follows the node's own proposals.
   With it, a follower was ready when it reached the commit index of its return, with half of its backlog left. On separate machines, three such sequencers and a gateway were degraded by lags of 2 to 8 s. That index is now renewed every 300 ms.

Two smaller changes were not measured alone. The feed's leader does not count distant publishers in its wait. A saturated feed leader is compared with its neighbors' core threads, and no longer with their delivery threads.

## Results

Stalls of `node-failure` in ms, one run each. The first two columns used shorter faults. The last two shared a machine with other runs, and also have the new admission.

| Fault | Before, with a fifth of the CPU withheld | Changes 1-3, 5 and 6, on 32 quiet cores | All, on 14 cores | All, on 18 cores | Required |
| --- | --- | --- | --- | --- | --- |
| Kill a switch node | 590 | 350 | 553 | 324 | 250 |
| Pause it | 741 | 516 | 573 | 578 | 600 |
| Isolate it | 647 | 512 | **1,483** | **1,483** | 600 |
| Kill the feed's leader | 301 | 188 | 281 | 245 | 250 |
| Pause it | 2,073 | 758 | 623 | 631 | 600 |
| Isolate it | 868 | 983 | 545 | 510 | 600 |

Change 4 cut the time from the first to the last reconnect of an isolated gateway's streams from 540 to 130 ms. A restarted switch node's return stalled for 116 ms instead of 362.
[The manual](../../docs/operators/performance.md#three-regions) has the run of `site-loss`: a flapping site's p99 fell from 651 to 236 ms, and a partition's stall from 2.2 to 1.4 s.

What stands in the way:

| Miss | Evidence |
| --- | --- |
| A switch node's kill | On quiet cores, sockets close after 36 ms, leaders are elected after 85 and own their shards after 166. The waiting actions need 180 ms more. In the simulation no action waits for a timer, so this is probably cold code. |
| Its isolation | The slow commands were scheduled 800 ms after the fault, when most shards had owners again. Their number is that of the new calls, and 1,483 ms fits admission's wait of 400 ms and one retry after 1 s. No refusal was traced. The elections also came late, after 590 ms. |
| The feed leader's pause | The SDK leaves after 365 ms, its streams start after about 530, and catching up takes the rest. |
| Central's flapping, 3.0 s | Its elections took 1.0-1.5 s. The likely cause is that the east's flapping had just raised the timeouts, since heartbeats that a healed link delivers late count as jitter. |
| The east's return from a kill, 2.9 s | Not traced. The other sites' returns took 0.6 and 0.9 s. |

Switch nodes of a flapping site were judged degraded during its later cuts, which keeps work from them for 15 s.
A feed leader with a tenth of its CPU gave a p99 of 140 ms, with no election. Its handoffs were not recorded.

### Why not under 300 ms

| Obstacle | Size |
| --- | --- |
| Healthy virtual machines pause | 100-500 ms at a time on hosts that withhold 10-20% of the CPU. The first such pause after a quiet period has no history. |
| An SDK repeats a command on another node only after `failoverTimeout` | 400 ms, so no shorter timeout of the servers reaches the goal of 250 |
| A cut link is routed through a third node | After 300-420 ms |

A half-life of 20 s forgot a host's pauses within a minute, and one of minutes would remember a JVM's start. So it is a third of the peer's age.

### Not built

- **Resending unconfirmed publications without a probe.** They are read from the log's cache, which is memory. Skipping the probe saves one round trip, but the intake answers each repeated entry with a resend request, so owner and leader would loop unless that changes too.
- **Accepting input before a new owner's first commit.** That commit takes 8-20 ms in a process that has taken shards over before, and 75 ms in one that has not, so the cost is cold code and not rounds.
  Its profile is flat. Without the optimizing compiler's uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), the owners started 40 ms sooner, but the stall was the same: 348 against 350 ms.

## A second trace

It had the refusals of admission too. All runs had 0 violations.

| Symptom | Cause | Change |
| --- | --- | --- |
| An isolation stalls 729 ms, with pre-votes after 321 ms and elections after 547 | An election needs both followers to time out, so the longer timeout decides. One follower had just been paused. | A follower that gets a pre-vote uses the shortest timeout. The next run had 590 ms. |
| In central's flapping, shards elect after 480 ms and the feed after 905 | The same rule, after the east's flapping. Which sample had raised that timeout was not traced. | The same. A late heartbeat also counts only as much as the longest silence, and a timeout is at most 0.8 s. That stall fell from 1,450 to 1,171 ms. |
| A kill stalls 346 and 348 ms, of which 110 pass between the elections and the owners' start | The takeover and the waiting actions run on the core thread, in code that was just deoptimized. The load policy moves them to other threads only after they are over. | Winning an election gives the loops their threads at once. |

The last change was compared in pairs of runs on 16 cores each, with the ahead-of-time cache. On a noisy host, the stall was 614 ms without it and 414 with it.
On a quieter one, it was 250 with it, and 261 without uncommon traps too, so those options are still not used.

A profile of the takeover is flat: the new owners' constructors have 6% of the core thread's samples. Each survivor also loaded about 50 classes and lambdas, and both compilers were busy throughout.

The stall of 1,483 ms in an isolation did not recur, before or after admission gave new owners a credit. Nor did the 3.0 s and 2.9 s of `site-loss`, so their causes are not proven.

### What was still missed

| Miss | Evidence |
| --- | --- |
| `node-failure` on the final code, on a host that withheld about 30% | Kills stalled 664 and 553 ms, and a switch node's isolation 676. Its 196 elections fit the six faults. There is no run of the final code on a quiet host. |
| A switch node's kill at its best, 250 ms | Sockets close after 36 ms, leaders are elected after 80 and own their shards after 110-147, the feed asks for resends until 162, and the waiting actions need the remaining 90. |
| The p99 while central flaps: 459, and 324 in a traced run | The east had flapped just before. Its 15 s ended during central's fault, so 39 shards returned to it from 5.8 s on. With only the 70 ms link left, those handoffs delayed their actions by 0.7-1.1 s. The run with 248 was traced only in its cuts. Holding back returns while a group's third voter is unreachable or flapping was not tried. |

**Not changed.** Shards are placed in disjoint sets of three nodes, so a failed node's load goes to two others, in a cluster of any size. Wider sets would spread it, but add peers to every round.

## A third trace

All runs had 32 quiet cores, the ahead-of-time cache and 0 violations.

### No return while a voter is unstable

The rule for a flapping site protected only that site's own leaderships. It now holds every return in a group that has an unstable distant voter: one that flaps, or is in the first 60 s of an outage.
In the sequence that had failed, the east's flapping and then central's, no shard moved during central's cuts. Its p99 was 258 ms, against 324 and 459 before. No other change was in that run.

| Option | Result |
| --- | --- |
| Hold returns only while the voter is unreachable | Not built. The returns would start between two cuts, and the next cut would meet them. |
| Hold them for the whole outage | Rejected: after a restart or a drain during an outage of days, one site would own every shard. |
| **While it flaps, and for 60 s of an outage** | Chosen. Its cost: after two sites have flapped in turn, the third owns all shards for 15 s. A return that is due in a longer outage still delays its shard's actions by up to 1.1 s. |

### Where a kill's time goes

No timer runs: a closed connection marks its peer as unreachable at once. These are the medians over the 64 shards, in ms after the signal, in four runs.

| Stage | Ends after | What it waits for |
| --- | --- | --- |
| The survivors see the closed sockets | 28-40 | The kernel, which ends the process |
| Pre-votes leave | 42-49 | The core thread |
| Leaders are elected | 77-80 | Two round trips and two syncs |
| Their first entries are committed | 113-124 | A round trip and a sync |
| The first actions are committed | 147-157 | Routing, and one round |
| The worst action is delivered | 188-205 | It was scheduled about 20 ms before the kill, and transfers take further commits |

At a commit of 3 ms, the stages after the sockets' close would need about 25 ms. Samples of a survivor's core thread in those 130 ms were flat: 11-25% in its poller, 6% or less in linking, and no other method over 5%.

**Wrong guess: that a warm-up with failovers would shorten it.** The warm-up was given three nodes with 96 shards, which crashed in turn under commands. One run each:

| Failovers in | A switch node's kill | Its isolation | The feed leader's pause | Two crashes of all nodes, s |
| --- | --- | --- | --- | --- |
| Neither | 188; 196 in an earlier run | 420 | 573 | 5.5, 5.0 |
| The cache's training, 6 | 191 | 436 | 545 | 5.2, 5.3 |
| That, and each node's warm-up, 3 | 205 | 410 | 528 | 5.3, 5.8 |

Only the isolation's takeover was faster, with 25 ms from the pre-votes to the first commits instead of 63-66. That did not pay for two more nodes' memory and seconds more of every start, so it was dropped.
The same stages take 105 ms after a kill, with or without that warm-up. So cold code explains at most a part. The kernel's release of the dead process's memory is a suspect, but was not isolated.

The feed leader's pause has the least margin. The feed has a leader after 314 ms and the SDK leaves after 366. Its 100 streams are open after about 480, and catching up takes the rest.
A shorter probe would gain up to 50 ms, but would move streams in pauses that the servers tolerate, so it was not tried.

### Results, and what stands in the way

[The manual](../../docs/operators/performance.md#three-regions) has three runs of `three-sites` and one of `site-loss` on one machine, which held every limit. These are three runs each of the final code, with 0 violations.
The wait is the total time in which the 32 virtual cores waited for their host.

| Run | Wait, s | A switch node's kill; pause; isolation, ms | The feed leader's | Elections | Wait, s | `cluster-crash`, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 7 | 180; 430; 399 | 178; 537; 508 | 196 | 0.5 | 4.6 |
| 2 | 1 | 188; 434; 418 | 133; 508; 463 | 196 | 121 | **7.2** |
| 3 | 52 | **272**; 436; **659** | 204; 522; 453 | 228 | 22 | 5.7 |

| Miss | Evidence |
| --- | --- |
| The third `node-failure` | It was not traced. The misses coincide with the host's load, and a takeover is about 130 ms of mostly busy core threads. The isolation had 96 elections in place of 64, which fits a node that still led half of the paused node's shards. |
| The second `cluster-crash` | It was not traced either. A restart is limited by CPU time, and this run had the longest wait. |
| A p99 of 307-362 ms after central's kill, on 24 separate switch nodes | Only the 70 ms link is left, and a transfer crosses it six times: 210 ms, before any sync. The east's processes had restarted 28 s before. |
| One of 371-449 ms in central's flapping there | The east had flapped 12 s before, so it had no shards, and the west took all of them and the feed. Nodes were degraded, one at 87% of its core thread, and 40 shards were handed off. Holding returns prolongs that imbalance. |

The last two rows are from the logs of the first run on separate machines.

# Rounds that follow the load

**Problem.** The interval was 3 ms, or [12 ms if round trips were long](round-interval.md). On 24 separate switch nodes, 12 ms gave a median of 28 ms instead of 19, on machines that were
three quarters idle. On one machine, 3 ms was too short near the limit.

## Design

Each switch node climbs one ladder by the busy time of its threads: 3 ms, 6 ms, then [threads for its loops](shard-loops.md), 12 ms and 24 ms. An idle node still starts a round at once.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Who decides | Each node. The intervals are powers of two apart, so different ones still coincide. | The reference node, which needs every node's load. The longest among the peers, which never falls and lets one slow node delay all. |
| Threads or longer rounds first | 6 ms first. At 25,000 events/s it saves 20% of the CPU, while threads at 3 ms cost the switch nodes 47% more. | Two separate rules: the threads' own overhead would keep them on. |
| Large clusters | At least 6 ms above 36 nodes, and 12 above 72, so the feed's leader gets about as many messages as before at 96 switch nodes | The load alone, which does not see the leader's |
| A distant peer | A sync no longer waits for the late release of a peer whose markers are from an earlier round. It never waited for such a peer's round. | A reference clock in each site: only unsynchronized clocks need one |

The feed's leader still waits for a busy node in any site, for a sixth to a half of a round.

## Measurements

[Shard loops](shard-loops.md#measurements) has the runs on one machine. There `shift-change` had as many syncs as 0.3.0 (0.046 an event), so it stayed at 3 ms.

**Separate machines were not measured.** With 3 ms rounds, 0.3.0 had a median of 19 ms on 15.2 cores there, against 28 ms on 10. So the median of 19 ms is likely, and **the limit of 11 cores is likely missed**.
No interval reaches both: a round itself has to become cheaper.

## Slow syncs

On 24 separate switch nodes with syncs of about 1.1 ms, one run each, rounds of 3 ms had a median of 28.7 ms on 13.9 cores, and a fixed 6 ms had 29.2 on 12.2. The core threads were in a sync 42-48% of the time,
which the load does not count. So a node now takes 6 ms while its mean sync is over 0.9 ms, until that falls below 0.66. Counting the sync as load was rejected by reasoning: on one machine, `shift-change` would then be
near the 85% at which the interval doubles.

## 6 ms from 19 nodes on

On 24 switch nodes a round of 3 ms has three events, and costs each node a sync and about seven messages. A profile at that load found nothing else to remove: sockets and waits are 21% of the `core` thread,
the sync 11%, and no Java method has 1%. Each action costs several times as much as at a high rate, because its code and data have left the caches. So the limit for 3 ms fell from 36 nodes to 18.
Its own gain is that of the two runs above, 13.9 to 12.2 cores. Later, on other [machines](separate-machines.md), the new default had a median of 18.1 ms on 11.4 cores, and a second run took 11.9. **The limit of 11 cores is still missed.**

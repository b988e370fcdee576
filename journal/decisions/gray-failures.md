# One health model for slow nodes

**Problem.** Several detectors each covered one symptom of one role. A gateway with a slow link kept its streams, a slow switch node [kept its shards](slow-leaders.md#shards),
and a slow leader had to take part in its own handoff. On [separate machines](faults-on-separate-machines.md), such faults stalled events for up to 15 s.
[The rules](../../docs/contributors/health.md) that replaced those detectors use one number for each node: the delay that it adds.

## What to measure

| Option | Verdict |
| --- | --- |
| Commit latency | Removed. It does not say which voter is slow, and a node that leads nothing looks fast, so the shards returned and left again. |
| CPU, disk and link counters | Not built. Each needs its own threshold, and none says that a caller waits. |
| Probes between all pairs | Not built. Their cost grows with the cluster, and a node's work can only go to its neighbors anyway. |
| A judge on the controller's leader | Not built. It adds a commit to every decision, and can itself be the slow node. |
| **Each node compares its own delay with its neighbors'** | Chosen. Probes wait in the same queues as real messages. Taking the shortest round trip means that one slow peer cannot make a node look slow. |

A slow node's own messages are late, so the two most urgent moves do not depend on it. The other voters elect a new leader without its help, and a Java consumer polls `/healthz` and leaves by itself.
Before that, the message that closed a stream waited behind the stream's backlog, and the stall was 3.4 s.

## Wrong guesses

| First version | What happened | Change |
| --- | --- | --- |
| A neighbor's peak delay decayed quickly | At 1.3 times the capacity, nodes took turns at being the slowest: 65 handoffs | The peak decays slowly, and a busy node is not judged against busy neighbors |
| A score that leaked on every fast tick | A node that was paused repeatedly never reached the limit | 7 slow ticks of the last 32 |
| Feed lag counted like any other delay | Learners behind a slow leader were blamed, and their lag hid the leader's | It has an allowance, leaves out the leader, and is no part of the peak |
| Any degraded gateway gave up its streams | At 250,000 events/s, each emptied gateway looked fast and made the next one look slow. Seven of ten were emptied in turn. | A node whose work has moved is no reference, and at most a fifth of the gateways are out |
| Four handoffs at a time | Drains were no shorter, and two runs stalled for 794 and 1,038 ms | Two at a time, as before |
| `bench` slowed any feed follower | It often chose a gateway without streams | It chooses the busiest |

## Results

No run had a violation.

**One machine** with 8 cores ran all processes at a scale of 0.4 or 0.5. Full scale saturates that machine, and missed the limits.

| Fault | Longest stall, ms |
| --- | --- |
| Cut links | 289-522 |
| Slow link of a switch node, the feed's leader, a gateway | 1,139-1,376; 856-1,294; 1,630-2,867 |
| Slow disk | 89-1,081 |
| CPU shortage | 442-1,622 |
| Kill | 276-930 |
| Pause or isolation | 541-1,483 |
| Drain, which took 0.8-1.5 s | 297, 307 and 557, the last for a gateway |

The p99 from 3 s into each fault was at most 69 ms in six of eight runs. It was 379 ms once for a gateway's slow link, after which `/healthz` kept its flag for the whole evacuation.
It was 344 ms once for a gateway's CPU shortage, which moved no stream, for an unknown reason.
None of 623 status responses during a rolling drain reported an offline shard.

With 24 switch nodes and 2,500 events/s, health probes were 0.9% of the CPU samples and routing 0.3%. That profiled run had 8 elections, when one of its 30 processes was silent for 500 ms. A run without the profiler had none.
Overloads of 1.3 and 2.5 times, and a load of 1,387-byte events, caused no election and no handoff.

**Separate machines** ran 24 switch nodes and three gateways with sequencers at 25,000 events/s, with a healthy p99 of 75-90 ms.

| Fault | Longest stall, ms |
| --- | --- |
| Link between two switch nodes cut | 274 |
| Feed's leader cut from three switch nodes; from all | 438; 1,097 |
| Switch node at 10 Mbit/s | 583-757 |
| Gateway at 70 Mbit/s | 1,785 and 1,892; 3,100 and 3,900 before consumers left by themselves |
| Feed's leader at 200 Mbit/s | 1,764, 2,441 and 2,998 |
| Slow disk | Up to 423 |
| Two busy loops for each of a gateway's cores | 337. In another run, refused new calls waited for 2.1 s. |
| Switch node killed; paused | Under 270; 633 |
| Gateway's machine paused | 757 |
| Drain, which took 0.1-1.0 s | 147-262 |

In an even split, the half with the sequencers kept delivering 12,000-15,000 events/s.

## Open problems

- On separate machines, the p99 from 3 s into the fault exceeded 200 ms in two of five runs with a slow gateway link, and one of three with a slow feed leader link.
  BBR keeps the peers' queues near the 50 ms threshold while the backlog grows in the consumers' sockets, which no node measures.
- Kills, pauses and drains stall about as long as before. A profile after a kill was flat: taking over the shards was 5-8% of the samples, and interpreted frames about 30%.
  A vote request that overlaps the candidate's sync, and a shorter failure timeout, were not built.
- A drain during conference churn once stalled for 1.8 s. Three drains under that load stalled for 44-265 ms, so its cause is unknown.

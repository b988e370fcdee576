# A leader that is slow but alive

**Problem.** In [one run on 24 nodes](scale.md#a-starved-feed-leader), the feed leader's machine lost 41% of its CPU time to other
tenants. Its heartbeats still arrived, so it kept leading, and the p99 was 2.5 s beside two idle sequencers.

## What to detect

| Signal | Verdict |
| --- | --- |
| Steal time, or time in the run queue | Not built. It misses a congested link, and a leader that held 150,000 events/s waited for a core 24% of the time. |
| Late timers on the core thread | Not built. That run's bottleneck may have been the network tunnel, a separate process. |
| Learners that lag | Not built. Overloaded gateways would move the leadership for no gain. |
| **The time from a proposal until it is applied** | Chosen. It is the symptom itself, whatever the cause. |

Slow commits do not say whose fault they are, and a node that leads nothing looks fast. The rules, [since replaced](gray-failures.md),
therefore have to be harmless when the leader is not the cause. At first they moved [shards](#shards) too:

| Case | Without a rule | Rule |
| --- | --- | --- |
| One voter is down and the other is slow | The slow one would lead | Ignore a group with a bare majority |
| The whole cluster is overloaded | The first node to notice would add its shards to the others' load | A successor has had no slow tick, and takes two leaderships per tick |
| Every link is slow | The feed would rotate forever | The hold time triples with each recurrence |
| Every node is slow, and one restarts | Its shards would never return | A slow node returns shards to another slow node |

A transfer used to time out after 500 ms. A starved leader can have seconds of entries to commit first, and would refill its log after each
timeout. Progress now restarts the timeout. Merely not counting the ticks with progress failed a test whose acknowledgments came 150 ms apart.

## Measurements

Eight nodes and the generator shared a noisy 8-core machine, with `shift-change` at scale 0.2. Just before or at the start of a measurement of 20 s,
the feed's leader was confined to one core with 9 busy loops. Each row is one run, and all had 0 violations.

| Detector | Seed | Handoff | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| None (`614bf55`) | 1 | None | 53 | 461 |
| One commit per tick; 12 slow ticks of 32 (`c59ff68`) | 1 | **None** | 49 | 525 |
| Commits timed continuously; 7 of 32; a late tick counts up to four times | 1 | After about 7 s | 20 | 341 |
| The same | 2 | After about 3 s | 14 | 53 |
| Missed ticks also count toward the next sample (`cb11d30`) | 1 | After about 2 s | 10 | 34 |

The p99 flatters the last two rows: the seconds before the handoff had a p99 of 640-690 ms, and fell before the measurement.

The first detector passed every simulated test, because those had a constant delay. A starved process instead stalls in bursts. It
took its one sample while it was running, and a stall of 300 ms was one tick. The second had an ordering bug: after a stall, the controller's
tick can run before the leader has counted the delayed commit.

With 20 busy loops, the first detector seemed to work, with a p99 of 54 ms against 1,191. That was luck: the leader missed its heartbeats and an ordinary
election replaced it.

## On 24 switch nodes

Commit `cb11d30` ran on separate machines, once for each fault and with 0 violations.

| Fault on the feed leader's machine | Result | Longest latency, ms | p99, ms |
| --- | --- | --- | --- |
| None, from a cold start through 60 s at the peak | No transfer in any group | 138 in the measurement | 46 |
| 64 busy loops on 4 cores | Its followers missed 8 ticks of heartbeats after 1.2 s, and elected another | 1,623 | 61 afterwards |
| A link of 200 Mbit/s | The detector transferred the feed after about 4 s, or 2 s after the latency began to rise | 791 | |

The busy loops were too strong to test the detector, as with 20 loops above: an older commit would probably have recovered in the same way.
Only the link's cap exercised it. The original incident, a loss of 41%, was not reproduced, and there was no run without the detector.
Both faults were meant to start inside a measurement, but the generators were late, so they started while the load was rising.

## Shards

`cb11d30` also moved shards away from a node whose commits were slow. That helped a simulated switch node with a slow link. The guess that
its rules made it harmless in an overload was wrong. The first sign was dismissed: at the full peak on 8 cores there were about 100 transfers
in the first minute, but a p99 of 242 ms against 225 before.

Then `node-failure` on the 32-core machine had stalls of 6.5 and 4.5 s, with 18,000 of 40,000 calls on one of three
nodes. That host was busy: Kafka's run after it used 2.5 cores. `ea3373d` had these stalls there, in ms:

| Failed process | Killed | Paused | Isolated |
| --- | --- | --- | --- |
| A switch node | 309, 196, 260 | 573, 545, 614 | 569, 522, 569 |
| The feed's leader | 327, 381, 280 | 848, 856, 778 | 725, 659, 676 |
| Kafka's leader | 1,002, 925, 933 | 736, 738, 948 | |

To separate the host from the code, the first four faults of `node-failure` ran on an otherwise idle 8-core machine. Each row is one run, with 0 violations.

| Scale | Moved for slow commits | Most calls on a failed node | p99, ms | First minute's p99 | Stalls |
| --- | --- | --- | --- | --- | --- |
| 0.6 | Nothing (`614bf55`) | 8,160 of 24,000 | 237 | 1,336 | 561-1,057 |
| | The feed and shards (`cb11d30`) | 8,971 | 189 | 1,762 | 594-758 |
| 0.85 | Nothing | 14,230 of 34,000 | 285 | 2,279 | 602-864 |
| | The feed and shards | 17,953 | 322 | 6,197 | 860-1,139 |
| | The same | **24,696** | 1,311 | 4,985 | 844-**7,147** |
| | **Only the feed** (`07d6d9a`) | 16,187 | 299 | 2,984 | 762-983 |

Near saturation, one node is slightly faster for a moment, takes the others' shards, and keeps them for their hold time. Its failure then
moves most of the calls at once. So only the feed moves now, which shifts no load between switch nodes. The remaining imbalance probably comes from the
older handoff for slow syncs.

`reconnect-storm` on the 32-core machine had a command p99 of 318 ms with `cb11d30`, against 18 with `ea3373d`. The cause was not established. At
scale 0.6 on 8 cores, one pair had 119 ms and a stall of 1,754 with `cb11d30`, against 87 and 1,131 with `614bf55`.

## Not covered

A switch node with a slow link keeps its shards. The consumers of a starved gateway stay on it, unless its syncs are slow too or it falls silent.

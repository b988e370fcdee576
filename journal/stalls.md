# Stalls during drains and failures

**Problem.** In `rolling-drain` at scale 0.2, every drain stalled some action for 380-480 ms (goal 50), and a kill for
340-480 ms (goal 250). The constant suggested a timeout in the SDK or in a resend. That guess was mostly wrong.

## Method

A temporary patch printed slow actions (over 35 ms) with their scheduled times, and a watchdog sampled the stack of any core or
delivery thread that was blocked for 30 ms. The short workload was `shift-change` with five faults: drain a switch node, drain the
feed's leader, drain another gateway, kill a switch node, kill the feed's leader. One second between a drain and its SIGTERM
separates the handoff from the exit.

Two 8-core virtual machines, A and B, each ran the whole cluster and the generator. At scale 0.2 they are nearly saturated, A more
so, and the longest latency of a second with no fault was 50-400 ms. To lower that noise, the short workload ran nodes with
`-Xms400m -XX:+AlwaysPreTouch -XX:TieredStopAtLevel=1`. Every run had 0 violations.

## Causes

| When | Cause | Change |
| --- | --- | --- |
| SIGTERM | The sockets stayed open and unanswered during the JVM's exit. HotSpot waits up to 300 ms for threads in native code. | 1. Close the event loops first |
| First `/readyz` | Clients return at full rate to a process that has never run a command or a stream. Class loading was the watchdog's most frequent stack, in blocks of up to 790 ms. Much of a kill's stall was really this. | 2. Warm up on a private one-node cluster in the same process |
| Switch drain | All 64 shards moved at once, and each new owner decodes every call and resends its directives | 3. Two handoffs at a time, with the other shards still served |
| Gateway's return | The feed's leadership moved back, which balances nothing | 3. Leave it |
| Coordinator's death | By the code, a locked call waited up to two ticks for its inquiry | 3. Ask on the leader change |
| Gateway drain | 100-150 consumers reconnected and caught up together | 4. Close streams over 800 ms |

## Gains

Stalls in ms at scale 0.05. Changes are cumulative; the three parts of change 3 were not measured separately. A cell has one run on
A, then the runs on B. Differences under about 100 ms are within the noise.

| Build | Drain switch | Drain feed leader | Drain gateway | Kill switch | Kill feed leader |
| --- | --- | --- | --- | --- | --- |
| Before | 494; 416, 398 | 486; 320, 412 | 453; 383, 396 | 136; 141, 152 | 328; 326, 375 |
| 1 | 224; 126 | 328; 283 | 498; 332 | 135; 203 | 293; 299 |
| 1-2 | 247; 88 | 291; 156 | 324; 271 | 222; 123 | 238; 220 |
| 1-3 | 200; 78 | 273; 194 | 303; 211 | 158; 193 | 277; 255 |
| 1-4 | 97; 105, 94, 215 | 179; 130, 131, 148 | 76; 127, 131, 161 | 146; 161, 178, 181 | 215; 242, 326, 287 |

At scale 0.2, on B unless marked:

| Build | Drain switch | Drain feed leader | Drain gateway | Kill switch | Kill feed leader |
| --- | --- | --- | --- | --- | --- |
| Before | 455 | 406 | 742 | 277 | 303 |
| 2-3, without 1 | 496 | 416 | 668 | 258 | 461 |
| 1-3 | 218 | 307 | 502 | 198 | 293 |
| 1-4 | 162, 148 | 611, 140 | 165, 117 | 258, 239 | 377, 332 |
| A: before | 529 | 414 | 947 | 255 | 541 |
| A: 1 | 353 | 758 | 1,074 | 434 | 553 |
| A: 1-2 | 291 | 389 | 1,008 | 310 | 594 |
| A: 1-3 | 398 | 484 | 1,410 | 430 | 525 |

Change 3 has no gain above the noise. It stays because it bounds the work of one step as calls per node grow.

The shipped `rolling-drain` at scale 0.2, with default JVM options, then stalled 146-211 ms for switch nodes and 310-361 for gateways
on B, and 248-504 and 353-693 on A. Before, A had 779-1,312 and 1,222-1,459, but with the watchdog and on a somewhat older commit.

**Costs.** A drain takes 0.6-1.3 s instead of 0.1-0.4, and up to 2.1 s on a saturated machine. A restart takes about 2 s longer.
The warm-up's memory was not measured. A process that ends during the warm-up leaves its temporary directory behind.

**Distance from the goals.** No drain reached 50 ms. At scale 0.05 the handoffs themselves stayed under 60 ms; the longest latencies
began about 100 ms before the drain, when the benchmark reads metrics and status, with no core thread blocked. Their cause is unknown.
The 611 ms was a cluster's first gateway drain, onto gateways that had skipped the warm-up, as every first start does to keep
tests and large local clusters quick. Warming those too is the next thing to try. An AOT cache was not tried again
(see `node-jvm.md`): it needs a training run for each build, and holds no compiled code.

## An isolated gateway

It closed its streams after 2 s without a feed leader. With 0.8 s, isolating the feed's leader stalled 1,902 ms (B) instead of
3,459 (A), one run each. A pause was unchanged, at 1,451 against 1,533. The price: an election that takes over 0.8 s closes
every stream.

## Other paths

`scripts/time-paths` showed no path whose time grows much faster than its size. Changes 1-4 cut another call's stall during a restart
from 242-266 ms to 54-64 for a switch node, and from 128-142 to 70-80 for a gateway. The profiles of snapshots and journals were flat
(decoding pending events led with 18%), so they were left. The remaining stalls of 200-400 ms that the watchdog caught blocked
several threads of one node at once, in allocations, which suggests ZGC committing heap memory. That was not confirmed.

## Idle CPU

An idle switch node used 4.4-4.7% of a core 20 s after its start: the core thread 2.7, ZGC's director 0.8 and the compilers 1.0. The
core thread's profile is flat: a third is the event loop, 16% the controller's tick. Aligning all repeating timers so that they share
wake-ups gave 2.63-2.71 against 2.68-2.76, and was dropped. The goal of 1% needs another collector and fewer heartbeats.

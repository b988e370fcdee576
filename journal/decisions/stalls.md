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

Stalls in ms at scale 0.05. Changes are cumulative; the three parts of change 3 are [separated below](#the-three-parts-of-change-3). A cell has one run on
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

Change 3 has no gain above the noise of these runs. It stays because it bounds the work of one step as calls per node grow.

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

## The stall by stage

At the full peak, a drain still stalled 78-319 ms and a kill 196-381. The guess was again timers, and the work per call of a new owner.

A temporary patch logged the time of each stage in every process, and switched single changes on and off between the faults of one run. It ran
`shift-change` at scale 0.1 on 8 cores that other work held at a load average of 20 to 30. Intervals with no fault often had latencies of 60 ms
and more, so **the stages are informative and the totals are not**. These runs were stopped at a time limit and have no checker's verdict.
A complete run of the final code at scale 0.05, with a drain of the feed's leader and a kill of a switch node, had 0 violations and only that kill's 64 elections.

| Stage | Quietest kill of a switch node, ms | Handoff of a shard, medians of the three quietest drains |
| --- | --- | --- |
| SIGKILL until the peers' sockets close | 68-92 | |
| Until the vote starts | 34 after the median close | 2-3 |
| Until elected: two syncs in series | 28 | 11-15 |
| Until established: one commit | 25 | 9-14 |
| Of which taking over the calls | 17 for 64 shards | 0.3 |
| Longest latency | 261 | 99-117 |

Taking over calls is cheap. The largest single stage of a kill is the kernel's: Linux frees a process's memory before it closes its sockets. An idle JVM
with one socket and a touched heap shows it, three runs each:

| Heap | SIGKILL until the peer reads the end, ms |
| --- | --- |
| ZGC, 32 MiB | 14, 12, 16 |
| ZGC, 400 MiB | 50, 52, 54 |
| ZGC, 1,200 MiB | 125, 95, 105 |
| G1, 1,200 MiB | 247, 217, 227 |
| G1, 1,200 MiB, transparent huge pages | 16, 17, 23 |

Huge pages would remove most of it. ZGC's heap is shared memory, for which this kernel has them off (`shmem_enabled`), so that was not measured or adopted.
Detecting 100 ms of silence instead would start elections in a healthy cluster, whose nodes pause for longer.

### Changes

`47a518e` has four.

| Change | Wait that it removes | On real processes |
| --- | --- | --- |
| 5. Announce a leader again once it is established | Its state machine dropped input until then. Owners repeated theirs at doubling intervals, and a gateway after 50 ms. | The slowest stream connect in a drain of the feed's leader: 16-121 ms (median 63) before, 13-57 (38) after, in the last 16 drains of one run |
| 6. A publisher's window counts bytes, not reads | The third short read of a backlog waited up to 50 ms for a progress report | Within the noise |
| 7. Answer a refused pre-vote again on losing the leader | The voter that noticed a crash first was refused, and the election waited for a timer. Peers noticed 24-71 ms apart in three kills of a switch node. | Too few kills to tell |
| 8. A drain's 1.5 s timeout restarts with each handoff | Drains at the peak take up to 1.7 s, and moved their remaining shards at once at the timeout | One drain that reached it stalled 957 ms; one of 2.2 s with changes 5, 6 and 8, 378. They are of different runs. |

`StallMeter` isolates the timers in simulated time, where code costs nothing. It ran 24 shards with 3,000 actions a second, 2% of them joins, and 1-3 ms for each
message and sync. A cell is the median and the maximum of nine seeds' stalls, in ms. With no fault they are 42 and 46. *Skewed* means that one voter notices the kill 15 ms later.

| Changes | Drain switch | Drain feed leader | Kill switch | Skewed | Kill feed leader | Skewed |
| --- | --- | --- | --- | --- | --- | --- |
| None | 53, 76 | 63, 68 | 58, 65 | 102, 144 | 64, 73 | 109, 113 |
| 5 | 54, 72 | 72, 86 | 58, 82 | | 77, 84 | |
| 6 | 53, 76 | 63, 68 | 58, 65 | | 63, 71 | |
| 7 | 53, 76 | 63, 68 | 58, 65 | 78, 89 | 64, 73 | 76, 86 |
| 5-7 | 54, 72 | 65, 71 | 58, 63 | 68, 77 | 62, 71 | 77, 88 |

So the doubling intervals cost nothing, and change 5 alone made the feed's failover slower until change 6 joined it. The pair stays for the connects, which this
simulation does not have. Change 7 gains 24-33 ms. It acts only once a voter has lost its leader by the existing rules, so it adds no cause of an election.

### The three parts of change 3

| Part | With it | Without it |
| --- | --- | --- |
| Two handoffs at a time; real drains, alternately in one run whose background load fell | 500, 117, 113 ms | All at once: 702, 406, 77. Eight at a time: 193, 154. |
| The feed's leadership stays after an undrain; simulated, five seeds | 46-49 | 63-69 |
| Locks ask their coordinator on its leader's change; simulated kill, nine seeds | Median 58, maximum 65 | 58, 90 |

The third part showed no gain with delays of 8 ms (medians of 242 and 236). Eight handoffs at a time finished in 0.3 s instead of 0.6-0.8.

### What remains

At the peak on 24 nodes, kills then stalled for 195 and 255 ms, and drains for 179 and 228. A leader change adds about 12-20 ms in simulated time: three syncs and
about six messages. The rest of a real stall is the kernel's exit, queueing for CPU, and the cold JVM that returns, which the benchmark counts toward the same fault.
Sending a handoff's vote request during the candidate's own sync would save one sync, and was not built.

Twice, a restarted switch node took 35 s or more to become ready, and latencies reached 12 and 21 s meanwhile. The load average was about 30, and in the second case
the JVM needed 10 s to open its ports and a node moved all its 96 leaderships to one peer. The first was on the code before these changes. Overload is the likely cause; it was not confirmed.

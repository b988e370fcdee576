# Shard loops

**Problem.** One `core` thread ended three switch nodes at 100,000 events/s on 32 cores. [Fork and join](parallel-stages.md) left about 20 µs an event on it, a
restart replayed every shard on it, and heartbeats waited behind all of that. The target was 200,000 events/s with a p99 under 200 ms, at no cost at 25,000.

**Result.** The defaults carry 175,700 events/s at a p99 of 130 ms, and `shift-change` costs no more than before. **200,000 is missed**: the cluster reaches that rate, and then collapses.

## Options

A profile of 0.3.0 with rounds of 50 ms, which have the batches of a high rate, gave Raft, the log and the peers' sockets about 22% of a switch node's time.

| Option | Decision |
| --- | --- |
| Loops with their own logs and sockets | Not built. A shard's log may not depend on the number of loops, so a light load would sync every log in each round, or shards would have to move between logs. Witness checks, copy checks and recovery all read one storage. |
| Loops with their own Raft replicas, on one log | Not built. An entry needs about ten calls of the storage, so a lock would take 2 million acquisitions a second. Without a lock, each loop needs its own batches, cache and segment counts. **This is the next step if the core thread remains the limit.** |
| Fork and join of whole cycles | Not built. It has the same problem with the log, and heartbeats still wait. |
| **State machines on loops; Raft, one log and the sockets on `core`** | Built. Nothing stored or sent changes, so neither do upgrades, old directories and rollback detection. |

A loop has no socket, so it can change its thread between any two cycles. That is what keeps a light load cheap.

## Measurements

`./callswitch bench --workload shift-change --duration 12 --seed 21` on 32-core AMD EPYC virtual machines, with the generator. Each row is one run, and rows compare only within
a letter. The new builds also have other changes of 0.4.0. No run that finished had a violation.

| Machine | Build | Events/s | p50 / p99, ms | Server cores | Switch nodes: `core`; `shards`; collector |
| --- | --- | --- | --- | --- | --- |
| A | 0.3.0 | 24,800 | 6.2 / 18.9 | 3.92 | 1.81 |
| A | Four loops, forced onto `core` | 25,200 | 7.2 / 16.2 | 4.52 | 2.16 |
| A | Forced onto their own threads, 3 ms rounds | 24,900 | 7.0 / 14.7 | 5.93 | 1.75; 1.53 |
| A | `--scale 6`, 12 ms rounds, the old heap rule, profiled | 106,000 of 150,000 | 68 / 11,616 | 14.2 | 2.04; 4.04; 2.25 |
| B | 0.3.0 | 25,000 | 5.8 / 12.9 | 3.78 | 1.72 |
| B | Defaults | 24,900 | 5.5 / 12.0 | 3.56 | 1.68 |
| B | One loop | 25,100 | 5.9 / 13.7 | 3.74 | 1.73 |
| B | `--scale 6` | **149,300** | **28 / 100** | 12.3 | 1.89; 4.42; 0.32 |
| B | `--scale 8`, profiled | 98,000 of 200,000 | 1,382 / 21,643 | 14.7 | 2.19; 5.41; 0.88 |
| C | `--scale 7`; 8; 8 with `-Xms8g` | Collapsed; stopped unchecked | | | |
| D | `--scale 7` | **175,700** | **55 / 130** | 12.9 | 1.61; 4.30; 0.42 |
| D | `--scale 8` | Collapsed; stopped unchecked | | | |

On A the gateways' delivery and the generator, which had not changed, also took 9-10% more than with 0.3.0. A profile puts the hand-offs at about 5% of the thread, and they allocate 2-3.5 KB an event.
C's host withheld 909 s of CPU time in 302 s, against 18 s in 453 s on B. C and D had the `parser` thread and the present thresholds of the [rounds](load-following-rounds.md), and C had half of the heap's headroom.
Together, those two changes lowered the core threads from 12.7 µs an event on B to 9.2 on D, and the shards' from 29.6 to 24.5, for twice the median. `parser` took 2.7.
On D, the step to 175,000 events/s had a p99 of up to 1.7 s for 12 s, before the measurement, and the generator was 21 ms late at p99.

On B, `cluster-crash --duration 25` had its commands back after 8.2 s. The [profile of 0.3.0](profile-of-0.3.0.md) has 11.6-12.1 s, on other machines.

| Change | Its own gain |
| --- | --- |
| Loops on `core` while it has time | 1.15 of 3.59 cores of the switch nodes at 25,000 events/s (A) |
| The heap's headroom holds 6 s of allocation | The collectors fell from 2.25 to 0.32 cores at scale 6, and the RSS of six nodes rose from 11.4 to 26 GiB. The two runs also differ in their machine and the next two changes. |
| Commands parsed and replies rendered without a wait; syncs on `wal-sync`; a larger log cache | Not measured alone. A profile gave the first 18% of the core thread's work for each event, and the second 6%. |

## Where the time goes at 149,000 events/s

| Threads | Cores | µs an event | Busy, each |
| --- | --- | --- | --- |
| Switch `core`, 3 | 1.89 | 12.7 | 63% |
| Switch `shards`, 12 | 4.42 | 29.6 | 37% |
| Switch snapshots; collector; syncs | 0.36; 0.32; 0.18 | 5.8 | |
| Gateways, 3 | 4.92 | 32.9 | `core` 28% |
| Generator | 7.84 | 52.5 | |

| From an event's creation to | p50 / p99, ms |
| --- | --- |
| The shard's commit | 8.6 / 40 |
| The feed's commit | 13.8 / 51 |
| The write to a consumer | 18.2 / 68 |

The hardware limit of one event is still about 1 ms. The first row is mostly a round's wait for its loops and its peers.

## What stands in the way of 200,000

1. **Little slack on the machine.** From D, the servers and the generator would need about 25 of its 32 hardware threads. The core thread would be only 61% busy, so the step, and not the steady rate, is the likely limit. A gradual rise was not tried.
2. **A backlog feeds itself.** On B the cluster delivered 206,000 events/s five seconds after the step, at a p99 of 483 ms. Requests and signals are repeated after 500 ms. Then the switch nodes allocated 34 KB an event instead of 15,
   parsing of peers' and trunks' messages took 17% of the core thread, and there were 152 elections, whose cause was not found. Admission does not end that.
3. **The step meets cold code and new memory.** The optimizing compiler still used a quarter of a core on each node, and the heaps grew by several GiB.

## The action path

Shares of the switch nodes' event loops, in one profile at 15,000 events/s with rounds of 48 ms on a busy machine:

| Part | % |
| --- | --- |
| Deciding: commands; signals; joins; creations | 8; 7; 5; 1 |
| Applying: on the owner; on the followers | 8; 7 |
| Parsing commands and rendering replies; routing | 6; 2 |
| Raft and the log | 16 |
| Sockets | 9 |

No method has over 2%. The largest are `WireMessage.indexFields` (2.4%, and 8% of the allocation) and the lookup of a call (2.7%). [Two attempts](staged-actions.md) at local changes gained 5-14%, so
none was made. A flatter layout was not built. In the order of their expected gain:

1. One log entry for each shard and round. Raft, the log's index and the hand-offs then cost once a batch. It needs a new format, and publication indexes within an entry.
2. A fixed-width header for each call and leg, with its state, versions, deadline and trunk as numbers. A signal then indexes no message and compares no string, and a patch is a copy to a fixed offset.
3. Followers that keep closed calls and outcomes as the bytes of the entry, since closing a call and adding an outcome are two fifths of their apply.

## What went wrong

| Guess or fault | Finding |
| --- | --- |
| The core thread will keep 22% of the work | It kept 30%: commands, routing and the hand-offs stay there too. |
| Threads alone raise the rate | With the old heap rule, the first run at scale 6 collapsed with the collector on 2.25 cores. |
| The shard loops can parse commands too | Results must keep their order, so one slow loop would have delayed every loop's input. `parser` has a thread of its own. |
| A loop needs only its own part of a trunk's message | Any message shows that the trunk is reachable, so each loop gets at least an empty part. |
| Heartbeats that never wait are only a gain | A stalled loop kept its shards for good. Its delay now counts in the node's health, and a transfer does not wait for it. |
| The simulation's failures are the loops' | One was a link that is cut only toward a trunk, for which no node had ever used a relay. Another was an idle shard that logged a step of the clock 5 s late. |

## The cost at the customer's size

With the loops, the one delivery path, the new signal rules and the site data path together, `shift-change` took 4.05, 3.67 and 4.37 server cores, against 3.44, 3.43 and 3.77 for 0.3.0 in alternating runs.
That is 7 to 18% more. An earlier run, before the `parser` thread and the last changes of the rounds, had shown no increase. [A later profile](profile-of-one-machine.md#the-increase-since-030) isolates it.

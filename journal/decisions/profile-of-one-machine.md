# Where the time goes on one machine in 0.4.0

These are earlier builds of the release. [A later entry](profile-of-0.4.0.md) has the final code.

`shift-change` on 32-core AMD EPYC virtual machines, with three switch nodes, three gateways and the generator. The hosts were shared, and withheld up to two cores, so only figures of one run or of alternating runs compare.
The [hardware limit](profile-of-0.3.0.md) of one event is still about 1 ms.

## The last of those builds

`5b2a2e03`, on a host that withheld at most 3 s in each run at 25,000 events/s. `d35961cd` is the code before tenants, redaction, leg commands and the last changes of admission and delivery.
The runs were in the order of the columns, for 12 s each, with no violation. Kafka ran after the second, with its clients pinned like the generator: a p50 of 6.2 ms and a p99 of 17.2, on 1.37 cores.

| Seed | Final, 21 | `d35961cd`, 21 | Final, 22 | `d35961cd`, 22 | Final, 23 |
| --- | --- | --- | --- | --- | --- |
| Action to consumer: p50; p99, ms | 4.8; 10.9 | 4.6; 10.0 | 4.7; 10.7 | 4.5; 9.7 | 4.5; 9.8 |
| Transfers | 7.9; 15.2 | 7.7; 13.7 | 7.7; 15.1 | 7.5; 13.0 | 7.6; 13.5 |
| Creation to the shard's commit | 1.2; 4.8 | 1.2; 4.6 | 1.2; 4.8 | 1.1; 4.4 | 1.1; 4.5 |
| To the feed's commit | 2.0; 6.6 | 1.9; 5.9 | 1.9; 6.5 | 1.9; 5.8 | 1.9; 5.8 |
| To the write to a consumer | 2.9; 7.4 | 2.9; 7.0 | 2.9; 7.4 | 2.8; 6.9 | 2.8; 6.9 |
| Server cores | 3.53 | 3.35 | 3.43 | 3.21 | 3.23 |
| µs an event: switch `core` | 61.2 | 58.8 | 59.0 | 54.0 | 56.4 |
| Gateways' `delivery`; `core` | 37.0; 16.0 | 35.8; 15.5 | 35.5; 15.8 | 35.2; 15.0 | 34.8; 15.0 |
| Optimizing compilers | 10.6 | 10.1 | 11.0 | 9.2 | 8.7 |
| Allocation, KB: switch nodes; gateways | 15.4; 7.7 | 15.0; 7.6 | 15.4; 7.7 | 15.0; 7.6 | 15.3; 7.7 |
| Generator, cores | 2.49 | 2.40 | 2.36 | 2.35 | 2.25 |

**The limit of 5% for unused features is not shown to hold.** Every run was faster than the one before it of the same build. Against the mean of its two neighbors, each older run gives the final code
4% more CPU, and 8% and 6% more p99. With equal seeds, those are 5-7% and 9-10%. No cause is isolated: in a pair of profiles at scale 0.2, no new method had over 1%. Events are 11 bytes longer.

**The targets against Kafka are missed: the p99 is 0.57-0.63 times its p99, and the CPU 2.4-2.6 times.** What stands in the way:

- Attended transfers are over 2% of the actions, so they set the p99. A join's decision waits for the round after its lock, and their median is 7.6 ms, where the target for the p99 is 8.6.
  Rounds of 2 ms [gained 1.6 ms for a tenth more CPU](profile-of-0.3.0.md), so the interval cannot meet both targets.
- The CPU target is 110 µs an event, against 129-141. The kernel takes about 45 of them, of which 21 are two socket writes an event to 300 consumers; Kafka serves 15. The Java code is flat, with no method over 1.5% of a switch node.

### 200,000 events/s

**The target is missed.** Cells are the range of samples of 3 s, in cores, from 7 s after the step. Each column is one run, stopped unchecked, on a host that withheld under one core. Two other machines, whose hosts withheld 1-4 and 9-14 cores, delivered 82,000-156,000 and 35,000-90,000.

| | `d35961cd` | The same machine, with Parallel in a fixed heap | Final, on another machine |
| --- | --- | --- | --- |
| Events/s, thousands | 98-168 | 171-203 | 129-168 |
| Switch nodes: `core`; `shards` | 1.6-2.0; 3.1-6.1 | 1.6-1.9; 3.5-4.2 | 1.5-1.8; 3.3-4.1 |
| Their collectors; other threads | 0-1.0; 0.9-2.5 | 1.4-1.7 together | 0.4-1.1; 1.5-3.0 |
| Gateways | 3.2-5.1 | 5.2-6.0 | 5.2-7.4 |
| Generator; its collector | 6.0-9.0; 0-3.9 | 8.8-9.7; 0-3.7 | 7.4-8.6; 0-6.2 |
| Idle | 6.2-10.8 | 5.7-7.4 | 4.1-6.1 |
| Refused attempts a second, thousands | 20-140 | 30-60 | 50-110 |

Pinning is not the cause of the earlier collapse: no thread is pinned at this load, and the second column had it off. In the order in which they were found, the limits are:

1. **Admission** refused new calls while six cores idled, because rounds of 24 ms alone exceeded its target. The target now allows for them, but the final run was still refusing, at delays of 40-110 ms.
2. **Page faults** of the growing heaps. [They left the event loops](heap-growth.md), but the thread that prepares the heap was up to 87% busy in the final run, whose RSS grew by 10 GiB.
3. **The step.** For its first 6 s the optimizing compilers are saturated, and the backlog reaches 3 s. Once signals are late, each command that can change a bill first waits for a trunk's report.
   In one overloaded profile, those waits and reports were up to a tenth of the switch nodes' time.
4. **Waiting for a CPU.** In the final run, the busiest `core`, `delivery` and action threads were runnable 80-94% of the time, although a `core` thread ran for only 50-60%, and four to six cores idled.
5. **Streams that stay behind.** Three to eight of the 300 streams, probably unfiltered ones, fell behind in the step and never caught up. The gateways read 2,000 pages a second for them. The cause is not known.
6. **The generator** takes 8 to 15 of the 32 cores.

The disk is not a limit: it wrote 400 MB/s and was busy half of the time, and a switch node's sync took 7 ms. Rounds of 12 ms and five compiler threads ran only on the overloaded hosts, so they remain untested.
The next steps are a run that raises the rate gradually, which would separate the step from the steady state, and item 5.

### The generator's collector

The generator is **not cheaper**: 90-100 µs an event at 25,000 events/s, and 50-60 without its collector at the highest rates. Its code has no hot spot left, as [before](generator-cache-misses.md). Its collector is the one large part,
and a young cycle costs as much as a full one. Each call keeps about 165 objects, every card of the old generation is dirty within a cycle, and Shenandoah promoted only a fifth of the survivors.

| Change | Result |
| --- | --- |
| A heap of 29 GiB instead of 16 from `--scale 5` on | A cycle every 11 s instead of about 5, but each took 13-19 CPU seconds. Kept. The first version had 31 GiB, which silently turned compressed pointers off. |
| Each delivery is wrapped in one buffer instead of two | Those buffers were 15% of the allocation. Kept; not measured afterwards. |
| ZGC, at scale 0.4 with 1.4 GiB | The collector took 16 µs an event against 12, and the other threads 106 against 89, in one run each on a busy machine. Not adopted. |
| Shenandoah with one generation and four threads | No better, on an overloaded host. Not adopted. |

The sections below are of `ba113e79`.

## At 25,000 events/s

**The targets of half of Kafka's p99 and twice its CPU are missed: the ratios are 0.71-0.86 and 2.1-2.4.** `ba113e79` ran for 12 s with seeds 21 to 23, with one run of 0.3.0 and one of Kafka between those runs. The host withheld at most 2 s in each.
Kafka had a p50 of 8.2 ms and a p99 of 18.3, on 1.85 cores.

| | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| Action to consumer: p50; p99, ms | 5.4, 6.0, 5.3; 13.6, 15.7, 13.0 | 6.5; 14.7 |
| Transfers' p99, ms | 19.6, 23.8, 19.5 | 19.6 |
| Creation to the shard's commit: p50; p99, ms | 1.4, 1.7, 1.4; **6.2, 7.1, 5.6** | 1.8; **5.0** |
| To the feed's commit | 2.4, 2.8, 2.4; 8.7, 9.4, 8.2 | 3.2; 8.8 |
| To the write to a consumer | 3.4, 4.1, 3.4; 9.6, 10.6, 9.6 | 4.4; 10.8 |
| Server cores | 4.00, 4.46, 3.96 | 4.33 |
| µs an event: switch `core` | 71.5, 79.8, 69.9 | 80.3 |
| Gateways' `delivery` | 41.3, 49.4, 41.6 | 42.3 |
| Gateways' `core` | 18.6, 21.5, 18.3 | 23.1 |
| Optimizing compilers | 10.9, 11.2, 10.9 | 10.2 |
| Event store, history and snapshots | 10.0, 9.2, 8.9 | 9.4 |
| Preemptions an event | 0.015, 0.016, 0.014 | 0.147 |
| Switch nodes' allocation, KB | 15.0, 15.0, 15.1 | 12.5 |
| Generator, cores | 2.74, 2.83, 2.67 | 2.75 |

The servers no longer take more CPU than 0.3.0 in two of the three runs, mostly through [CPU affinity](cpu-affinity.md). One run of 0.3.0 cannot show more than that, and the cost of the loops below remains.
**The tail now arises before the shard's commit**, where it is longer than in 0.3.0 although the median is shorter. Its cause is not known. Delivery's time is 58% socket writes, of which a third wakes the consumer.

## The increase since 0.3.0

One profiled run of each, on one machine whose host withheld 23 and 89 s of CPU time. Cells are µs an event.

| | 0.3.0 | With the shard loops |
| --- | --- | --- |
| Switch nodes' `core` threads | 82.8 | 92.1 |
| Their other threads | 16.9 | 18.8 |
| Gateways: `delivery`; `core` | 50.0; 28.8 | 51.1; 30.6 |
| Allocation of the switch nodes, KB | 12.4 | 15.8 |

So the increase is on the switch nodes' `core` threads. It is not the new delivery path. It is not the `parser` thread or the rounds either: at this load `parser` does not run, and the syncs were as frequent as before.
No method explains it alone. Allocation profiles at scale 0.4, with longer rounds and the loops on their own threads, had 12.6 and 14.4 KB an event:

| Cause | Bytes an event | What was done |
| --- | --- | --- |
| A follower's payloads were copied for its loop | 1,010 | `PayloadBuffers` reuses its arrays. The next run at full scale allocated 15.3 KB instead of 16.0. Its CPU gain is below the noise. |
| A proposal is copied for the core thread | 430 | Nothing: it must live until its commit. |
| The hand-offs' batches and closures | About 400 | Nothing. With three more cold objects for each shard, they are about 2.5% of the thread's samples. |
| A trunk's message was rebuilt for each of four loops, and each loop asked for progress reports | | Empty parts are skipped, and trunks push their reports. |
| Watermarks | About 100 | Nothing |

## At 200,000 events/s, before

**The target is missed.** One run of `ba113e79` with the defaults, stopped unchecked, delivered 104,000 to 142,000 events/s in its last 16 s, with a p50 of 64-179 ms and a p99 that rose to 22 s. The creation of its initial calls already had a p99 of 15 s.
The likely cause is that admission delayed and refused new calls; the refusals were not read. The generator took 11.4 cores (actions 5.1, collector 2.3, consumers 2.0, checker 1.9), the switch nodes 8.5 and the gateways 5.2.
The earlier 175,000 events/s were not measured again. Before that admission, three runs collapsed 5 to 7 s after the step, also with six compiler threads and initial heaps of 8 GiB.

The table has the shares of one profile, in a run whose generator fell behind, before the admission of 0.4.0. The servers took about 175,000 events/s, by their CPU time.

| Switch `core` (51% busy) | % | `shards-N` (36% busy) | % |
| --- | --- | --- | --- |
| Sockets and framing | 27 | Deciding: commands; signals; joins and creations | 17; 15; 9 |
| Appending as leader; as follower | 8; 9 | Applying: on the owner; on the followers | 17; 17 |
| Passing committed entries to the loops | 10 | Taking committed entries | 5 |
| Routing commands and replies | 10 | Taking trunks' messages | 3 |
| Encoding trunks' messages; the batch's checksum | 3; 3 | | |

The `core` threads are not the limit at this rate, so no more work was moved off them. The machine is: all processes together need about 27 of its 32 hardware threads, which leaves nothing to drain the backlog of the step.

## The generator

The goal was to make it several times cheaper. **It is missed again: at 25,000 events/s it takes as much as that of 0.3.0.** It keeps about 130 objects for each live call, in the checker, the trunk client and the sessions, which is 40 million at 200,000 events/s. In three overloaded runs
at that rate, its collector took 4.7 to 5.2 cores.

| Change | Result |
| --- | --- |
| The checker's stages run on three threads while under 16 batches wait, instead of on nine | Not measured alone. One thread takes 6.3 µs an event, and nine took 12. |
| Two maps of the checker are keyed by hashes, a summary has a smaller list, and each SDK thread has its own JSON buffers | Not measured alone. Each was 1-3% of its thread's profile. |
| Young cycles start with 45% of the heap free instead of 70%, and old ones at 50% of the heap instead of 10% | Not measured alone. The three runs above had 30%, and the default for old cycles. The last run had 2.3 cores, under another admission. |
| G1 with a young generation of 2 GiB | Pauses of 57-94 ms, so it was not adopted |
| ZGC, at scale 0.25 with a heap of 700 MiB | The collector took 17 µs an event against 21, and the other threads 4 more. Not adopted. |

The next step is fewer objects for each leg: one flat record in the checker instead of 17 objects, and an encoded directive in the trunk client.

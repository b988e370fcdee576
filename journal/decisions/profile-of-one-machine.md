# Where the time goes on one machine in 0.4.0

`shift-change` on 32-core AMD EPYC virtual machines, with three switch nodes, three gateways and the generator. The hosts were shared, and withheld up to two cores, so only figures of one run or of alternating runs compare.
The [hardware limit](profile-of-0.3.0.md) of one event is still about 1 ms.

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

## At 200,000 events/s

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

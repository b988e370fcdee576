# Where the time goes on one machine in 0.4.0

`shift-change` on 32-core AMD EPYC virtual machines, with three switch nodes, three gateways and the generator. The hosts were shared, and withheld up to two cores, so only figures of one run or of alternating runs compare.
The [hardware limit](profile-of-0.3.0.md) of one event is still about 1 ms.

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

Shares of one profile, in a run whose generator fell behind, before the admission of 0.4.0. The servers took about 175,000 events/s, by their CPU time.

| Switch `core` (51% busy) | % | `shards-N` (36% busy) | % |
| --- | --- | --- | --- |
| Sockets and framing | 27 | Deciding: commands; signals; joins and creations | 17; 15; 9 |
| Appending as leader; as follower | 8; 9 | Applying: on the owner; on the followers | 17; 17 |
| Passing committed entries to the loops | 10 | Taking committed entries | 5 |
| Routing commands and replies | 10 | Taking trunks' messages | 3 |
| Encoding trunks' messages; the batch's checksum | 3; 3 | | |

The `core` threads are not the limit at this rate, so no more work was moved off them. The machine is: all processes together need about 27 of its 32 hardware threads, which leaves nothing to drain the backlog of the step.

## The generator

The goal was to make it several times cheaper. **It is missed again.** It keeps about 130 objects for each live call, in the checker, the trunk client and the sessions, which is 40 million at 200,000 events/s. In three overloaded runs
at that rate, its collector took 4.7 to 5.2 cores.

| Change | Result |
| --- | --- |
| The checker's stages run on three threads while under 16 batches wait, instead of on nine | Not measured alone. One thread takes 6.3 µs an event, and nine took 12. |
| Two maps of the checker are keyed by hashes, a summary has a smaller list, and each SDK thread has its own JSON buffers | Not measured alone. Each was 1-3% of its thread's profile. |
| Young cycles start with 45% of the heap free instead of 70%, and old ones at 50% of the heap instead of 10% | Not measured alone. The three runs above had 30%, and the default for old cycles. |
| G1 with a young generation of 2 GiB | Pauses of 57-94 ms, so it was not adopted |
| ZGC, at scale 0.25 with a heap of 700 MiB | The collector took 17 µs an event against 21, and the other threads 4 more. Not adopted. |

The next step is fewer objects for each leg: one flat record in the checker instead of 17 objects, and an encoded directive in the trunk client.

# The feed's share of the main job

**Problem.** At 25,000 events/s, the gateways' core threads and the event store took 27 µs an event, against a budget of 13. The feed also added 1 ms
to the median and 2.3-3.3 ms to the p99.

**Result. The budget is missed.** On 32 cores they took 23 µs: 19 and 4. The events are still written twice.

## Storing the feed once, again

[An earlier entry](feed-storage.md) measured a single log outside the product. A profile of the product now gave the same answer, so it was again not built.

| Part of the `event-store` threads | Share before, of 7.4 µs | Change |
| --- | --- | --- |
| LZ4 | 43% | None |
| Sealing a segment, and the next one's checkpoint | 29% | The lineage is an array of longs instead of messages with strings, is written once, and needs no MD5. The index gets a radix sort of its hashes alone. |
| Indexing events | 11% | The same lineage |
| **Writing and syncing the second copy** | **9%** | None |

A single log saves the last row, which is 0.7 µs, and its growing files sync more slowly. It saves the first row only by storing plain events, so that a
disk retains 45% fewer. That choice needs no single log, and was declined: it buys 0.07 cores at the peak. Skipping the compression only during peaks was declined too,
because it would mostly improve short benchmarks. At 250,000 events/s the two copies are 62 MB/s of a disk that writes 1,500.

A log in memory for learners would store their events once. But a gateway is the seed of a recovery when the sequencers are lost, and after a restart it would lack
every subscription change since its last snapshot.

## Where the time goes

Timestamps from all processes of one run, with 12,500 events/s and 300 consumers on 8 cores:

| µs | p50 | p99 |
| --- | --- | --- |
| A publication waits for the other nodes | 38 | 1,428 |
| From the proposal until a follower starts its sync | 180 | 943 |
| That sync | 363 | 1,211 |
| From its end until the follower applies the entry | 91 | 816 |
| Applying and dispatching | 28 | 233 |

The core threads' profile is flat: syncs 21%, sending and receiving about 25%, waking the delivery thread 5%, and the feed's own code 10%. All of it is per round. Forwarded
creations were another 35% in an earlier, saturated profile; SDKs now send those to the owner.

## A shorter wait for a late node

The variant changed every 2 s within one run. A cell is from a publication's arrival until the gateways' dispatch.

| The longest wait | p50; p99, ms | Entries | The same on a busy machine | Entries |
| --- | --- | --- | --- | --- |
| Half a round | 0.75; 2.97 | 7,053 | 1.33; 6.28 | 6,299 |
| **A sixth** | 0.73; 2.43 | 7,300 | 1.27; 5.16 | 7,351 |

The wait grows back to half a round at nine nodes, whose arrivals are farther apart. That part was not measured.

## Options that gained nothing, or were not built

| Option | Result |
| --- | --- |
| Syncing segments every 18 MiB instead of 1, or writing them with `O_DIRECT` | In a script beside six logs, the logs' p99 was 0.79-1.34 ms alone, 1.06-1.65 today, and 0.95-1.38 with those. Large syncs doubled the p99.9. |
| A varint loop that the compiler does not unroll | No difference in a loop |
| An immediate commit of a join's decision, which now waits for the next round | Not built. It would save a transfer about 2 ms, but three rounds in four have one, so it nearly doubles the syncs and entries. |
| Proposing the decision in the lock's round | Not built. The decision would be conditional on the lock's commit, so a failover would have to undo it. |

## Acknowledgments on a quiet feed

With 300 consumers and 10 events/s, the gateways synced 300 times a second, for acknowledgments in batches of 20 ms. A subscription that
acknowledges rarely now waits for a multiple of 100 ms. A later run of `quiet`, which included other changes, had 104 syncs a second.

# Storing the feed once

**Problem.** Each replica writes an event to its write-ahead log, and later compresses it into a segment. At 25,000 events/s the three
`event-store` threads took 9.2 µs an event together. The hypothesis was that the cost halves if the segments are the log, as in Kafka.

**Result.** The feed is still stored twice. The log costs by the sync and not by the byte, and a log that only grows has slower syncs
than one that recycles its files. The store's threads now take 6.9-7.6 µs.

All figures are µs of CPU an event, summed over three replicas on one 8-core virtual machine, unless stated.

## The I/O of each design

The single log was **not built into the product**. A small program did each design's file operations: three threads wrote 28 KiB with
`O_DSYNC` every 4 ms, and three others wrote the compressed size to segments, with a sync for each MiB. A cell has three alternating
runs of 4 s, in ascending order. Compression is not included; it takes 2.2-3.5 µs.

| Design | The log | The segments | A sync's median, ms |
| --- | --- | --- | --- |
| A recycled log; segments in writes of 23 KiB, as before | 15.9, 16.0, 16.3 | 1.8, 2.1, 4.9 | 1.04, 1.08, 1.13 |
| **The same, in writes of 736 KiB** | 15.3, 15.6, 16.9 | 0.7, 3.5, 3.9 | 1.06, 1.09, 1.11 |
| One growing log | 16.1, 21.4, 22.4 | | 1.35, 1.59, 1.60 |
| A recycled log and segments, both with `O_DIRECT` | 10.3, 11.9, 12.0 | 0.4, 0.5, 0.5 | 0.89, 0.95, 1.06 |
| One growing log with `O_DIRECT` | 13.0, 14.4, 14.5 | | 1.14, 1.25, 1.26 |

A retained file cannot be recycled, so each sync of a single log also commits the file system's metadata. That adds 0.25-0.5 ms to
every event, and costs about the CPU that dropping the compression saves. Uncompressed events take 318 bytes instead of 176, so
a disk would retain 45% fewer. A single log also keeps the sequencer's input: a held join gets its offset later, so every read would have to
reorder events.

The segments' cost has two modes, near 1 and near 4. The second is probably the host backing page-cache memory that the guest has never used.

| Other option | Result |
| --- | --- |
| Segments with `O_DIRECT` | Saves 0.3-3.4 µs, and moves that cost to the first reader. Without the page cache, a replay of 4.3 million events took 8.9 s instead of 4.8, and a scan 3.4 s instead of 1.7. Those reads would also compete with the log's syncs. Not built. |
| Compress once: the leader uses Zstandard on its core thread from 5 MB/s, and segments keep its frame | Built (`638579e1`) and removed; see below |
| LZ4 with acceleration 8 | 0.49 µs instead of 0.76 on one replica, for 216 bytes instead of 176. Not used. |

## Compressing once

In a loop, one Zstandard compression and two decompressions took 1.9 µs, against 2.2 for three of LZ4, and an event shrank to 134
bytes on links, in logs and in segments. So the guess was a gain of 3 µs. In the cluster, one entry every 3 ms finds the codec out of
the cache: it took 5.0 µs, all of it on the event's path. Sockets and syncs became no cheaper. The codec's contexts were not reused.

| Alternating runs at 25,000 events/s with three consumers | `core` | `event-store` | Sum |
| --- | --- | --- | --- |
| Compressed once | 28.6, 27.5 | 3.9, 4.3 | 32.5, 31.8 |
| **Compressed by each store** | 21.8, 23.1 | 7.6, 7.3 | 29.4, 30.4 |

## What the store does now

A task takes 1 MiB of events instead of 256 KiB, and writes its blocks with one call. It reads each event's header in place, and keys
calls by a `long`. In profiles, indexing fell from 2.2 µs to 0.6-1.2. The larger tasks alone gained about 0.5 (7.7 against 7.2, one pair).
What remains is LZ4 with its copy (3.5), sealing a segment (1.3), and writes and syncs (1.3-4.9).

None of this constrains the choice between ordering events and ordering ranges: the store takes batches with offsets, from either.

## Reads

One thread read 4.3 million events (about 780 MB) of a real run with 40,000 live calls, from the page cache. Each cell has two passes of one process.

| | Before | Headers read in place | Also reused buffers, and a Bloom filter for the active index |
| --- | --- | --- | --- |
| A replay of the live calls, s | 5.7, 20.4 | 4.8, 13.3 | 3.2, 3.2 |
| Its allocation, bytes an event | 1,370 | 1,135 | 320 |
| A journal of 18 events, ms | 4.1, 3.5 | 6.1, 2.6 | 2.4, 1.5 |
| A journal of an unknown call, ms | 2.3 | 1.4 | 0.7 |

The slow passes were the heap growing under three new arrays for each block. The middle column ran under a profiler.

## The first snapshot

A replay for which a request waits now runs on four threads. Following the feed at every rate would remove the wait, but costs 10-15 µs
an event on three gateways at 5,000 events/s, which is the price that they already pay below 10,000.

| Design | 24,000 calls, 405 MiB, on each of three gateways | 400,000 calls, the first two requests |
| --- | --- | --- |
| One thread, before these changes | 5.1, 3.2, 4.2 s | Not run |
| Each thread reads every block and applies its calls (`41a8a74`) | 2.0, 1.8, 1.9 s | 21.5, 17.2 s |
| **The threads divide the blocks, and then the calls** | 1.7, 1.4, 1.4 s | 19.8, 12.9 s |

Each column is one run of each design, with the load continuing: 15,000 events/s of the peak's flows, and `bench feed` at 80,000 on a slower machine
that also ran three sequencers. In the first, later requests took 0.1 s, or 0.3 s for all calls. In the second, a request waits for the events that arrived
during the previous one. **Ten times the size therefore remains slow.** The threads also need idle cores: with 25,000 events/s saturating the machine,
about 770 MiB took 3.6-4.1 s with the first design, and 8.5-9.4 s with the second in an overloaded run. Taking the states from the shards' owners would
make the wait independent of the events. That was not built.

A gateway used to take one slow half second for the end of a peak, and then started a replay in the middle of an overload. It now waits 20 s.

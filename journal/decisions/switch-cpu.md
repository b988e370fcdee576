# CPU and memory of a switch node

**Problem.** With 3 switch nodes at 25,000 events/s, each core thread spent 26 µs per event, the heap held 3.1 million
objects, and a young collection paused for 35-39 ms. The goals were 12 µs, and 256 MiB of RSS at 24 nodes.

**Result.** The heap has an eighth of the objects, and the collector does a quarter of the work. **The core thread's time and
the allocation did not change measurably, so the CPU goal is missed.**

## Method

`bench` runs the flows of `shift-change` with one gateway and one consumer on an 8-core virtual machine. CPU is thread time from
`/proc`, per cluster event and per switch node. The collector is G1 with a fixed, pre-touched heap unless a row says otherwise.
The machines have noisy neighbors, so single changes ran as two simultaneous clusters at scale 0.2, once each. Two equal builds
then differed by 1% in core time and 4% in total. At that rate an event costs 60 µs of core time instead of 26.

## All changes together

Full rate, 1 ms pacing, 128 MiB young generation, runs in the order before, after, before, after, after. The heap is measured after about 75 s.

| | Before (2 runs) | After (3 runs) |
| --- | --- | --- |
| Core thread, µs | 26.0-27.3 | 25.6-26.2 |
| Collector, µs | 5.5-5.6 | 1.3-1.5 |
| WAL worker, µs | 3.3-3.5 | 3.7-4.0 |
| All threads but the compilers, µs | 36.8-38.2 | 32.2-33.0 |
| Young pause, ms | 35-36 | 12-16 |
| Live heap, MB | 159-161 | 88-89 |
| Live objects | 3.1 million | 0.40 million |
| Allocation per event, KB | 6.4-6.5 | 6.4-6.5 |
| Bytes passed to `write`, MB/s | 13 | 14-15 |
| Page cache dirtied, MB/s | 100-109 | 17-19 |
| Delivery p99; p99.9, ms | 97-98; 393-440 | 70-87; 119-161 |

## Each change

| Change | Its own effect |
| --- | --- |
| Calls stay encoded, and an entry carries a byte patch for each | Core 59.8 to 59.9 µs, log 13% larger. At full rate: collector 5.4 to 2.5 µs, pause 39 to 21 ms, heap 158 to 112 MB |
| Drop a cached entry once it is applied and replicated | Heap 59 to 43 MB, collector 3.4 to 2.8 µs, pause 9.5 to 7.2 ms |
| Followers apply 12 entries at a time | At full rate, core 27.2 to 27.1 µs |
| That, with plain arrays in `EntryIndex` and the term copied into `RaftLog` | Core 60.4 to 59.4 µs, which is near the noise |
| Fill new segments in 4 KiB writes | Page cache dirtied 85 to 5.4 MB/s, since ext4 sizes a folio by the first write. WAL worker 13.7 to 13.3 µs |
| Append outcomes in place (same run) | Card refinement 0.97 to 0.80 µs |
| One checksum per fingerprint, and simpler digit parsing (same run) | Not measurable |
| Closed calls in shared 8 KiB chunks | Objects 476,000 to 263,000, collector 2.7 to 1.7 µs, pause 9.8 to 5.7 ms |

A new owner now decodes every live call of its shard, and each event decodes and encodes its whole call, even a conference of 250.
Neither cost was measured.

## Wrong guesses and rejected options

| Idea | Result |
| --- | --- |
| Followers that skip the reducer save a fifth of the core thread | Applying fell from 27% of the profile to 19%, but handling a request rose from 12% to 17-20% |
| The owner also keeps its calls decoded (`ProposedCalls` never removes an active one) | Under ZGC, core 69.4 to 70.3 µs and collector 3.0 to 5.4 µs |
| Longer cycles | 27.0 µs at 500 µs pacing and 23.7 at 2 ms, mostly system time |
| The compiler has not finished | After 100 s, 97% of the samples were in optimized code, at the same cost |
| A young generation that fits the processor's cache | G1 with 8 MiB collapsed to 7,500 events/s. Serial: core 50.3 to 48.9 µs, collector 3.4 to 6.0 |
| `-XX:AllocatePrefetchInstr=0` | 60.5 to 59.5 µs |
| A columnar peer batch | Not built: encoding and parsing those batches is 3% of the profile |
| Streaming JSON parsing | Not built: building the tree is 2.5% |
| `O_DIRECT` | Not built: 41-59 µs of CPU per 8 KB sync against 57-80 with small folios, or about 0.4 µs per event |
| An outcome log that always appends in place | A restored conference appended to the shared empty log, and nearly every simulation seed failed |

## What remains

The profile is flat: Protocol Buffers are 25% over some thirty codecs, of which the largest is 4%; sockets and wake-ups are about 20%.
With ZGC and reduced inlining, which became the defaults meanwhile, the core thread takes 30 µs and the collector 1.2-1.9 µs.

Three nodes at scale 0.125 have the calls and the rate of one of 24, but eight times the groups. After 70 s the live heap was 27 MB, before closed calls were packed.
It keeps growing until closed calls expire after 15 minutes, which no run lasted.

| Options | RSS of a switch node, MiB |
| --- | --- |
| G1, 96 MiB heap, native heap trimmed | 238 |
| ZGC with `HeapSizer` | 347-406, of which 218-274 is heap. Servers 2.5 cores, p99 17 ms |
| ZGC with `SoftMaxHeapSize=96m` and `ZUncommitDelay=5`, on the gateway too | 216-221, but the servers take 6.5 cores and the p99 is 100 ms |

[encoded-calls.md](encoded-calls.md) continues this work.

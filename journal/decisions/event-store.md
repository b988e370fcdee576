# The event store

## Live calls and lineage

Both must survive restart, retention and a rebuild, and neither may cost the core thread a full decode.

| Option | Problem |
| --- | --- |
| In the replicated snapshot | Decodes every event on the core thread, and rewrites all calls at each compaction |
| All retained joins in memory | 500 joins/s make 43 million edges a day |
| **A checkpoint at the start of each segment** | Chosen; a segment grows to 8 times its checkpoint (up to 1 GiB) to bound the overhead |

A lineage query reads one segment. Recovery replays one segment. A copy is a checkpoint and the events after it.

## A voter that installs a snapshot

The snapshot holds no events. Delaying promotion protects only new members: two old voters could each install a snapshot
in turn, acknowledge later entries and leave some events on the leader's disk alone. So a replica with a gap accepts no
entries until it has copied and synced the gap.

## Corruption

The first plan dropped everything after a damaged record. But a copy reads old segments, which is when latent damage is
found, so three replicas with damage in three different segments would each drop their suffix. Later segments now stay on
disk and rejoin once the gap is filled.

## Compression

600,000 events from the call engine, 275 bytes on average, with application data of random words; 40,000 live calls.
Thread CPU time, three runs each, on a machine at load 29 on 8 cores. Stored bytes include checkpoints and indexes.

| | Stored bytes an event | Append, µs an event | Read, µs an event | One call's journal, ms |
| --- | --- | --- | --- | --- |
| None | 306 | 4.6-6.0 | 0.14-0.53 | 0.3-0.5 |
| **LZ4 in Java** | 212 | 6.1-7.4 | 0.65-1.07 | 0.7-1.0 |
| LZ4 through JNI | 211 | 5.5-7.6 | 0.26-0.31 | 0.5 |

LZ4 retains 44% more events under the same cap, on data that compresses badly. The Java version needs no native library,
and reads a backlog of 90 s at peak in about 2 s. JNI is the next step if catch-up reads become the limit.

## Sync size

The store first synced only before a compaction, about 25 MiB at once. A script wrote 6 MB/s to one file while another
thread synced 4 KiB writes, in three alternating pairs of 10 s on the same busy machine:

| Bulk sync every | p99 of the small syncs, ms | Longest, ms |
| --- | --- | --- |
| 25 MiB | 6.9, 5.4, 1.7 | 29.1, 15.3, 9.5 |
| **1 MiB** | 5.5, 3.9, 2.8 | 11.4, 10.9, 6.0 |

The p99 is within the noise, and the longest sync was shorter in each pair.

## The open bottleneck

At 6-7 µs an event the worker uses a sixth of a core at 25,000 events/s, and saturates near 150,000, short of 250,000.
A copy runs through the same code, so it has the same limit. The guess was that compression dominates. A profile with JNI
compression says otherwise: live calls 55% (a third of that is the hash lookup), decoding 17%, checkpoints 12%, the call
index 8%, and compressing and writing about 4%.

Not tried: splitting the live calls over several workers by call; keeping them encoded, which would also give the
collector fewer survivors. Sealed segments have since been [copied as files](audit.md#findings).

## Live calls on demand

The worker needed 8-12 µs an event on the test machines, mostly for the live calls, which few replicas are ever asked for. It also
stopped writing events while it made each segment's checkpoint.

| Option | Result |
| --- | --- |
| The same work on a second thread | Not built: it ends the stall and saves no CPU |
| Owners attach a call's state to every 16th event | Not built: about 14% more bytes on links that are the limit |
| **Replay when asked, and for rare checkpoints** | Chosen. Each segment lists the calls that it closes, so a replay skips every event of a call that ends before the replay does. |

The call index also became an unsorted list, which is sorted when its segment is sealed. In an [ablation](ablations.md) with 300,000 events of
40,000 calls, an append took 57, 161 and 139 ns instead of 379, 430 and 385 at the peak's rate, and sealing 39-43 ns an event instead of 72-86. In
exchange, a journal lookup scans a full active segment's index in 1.2-1.6 ms, where the hash table took under 0.01.

Three replicas on one machine, with the [mock publisher](feed-replication.md) at 25,000 events/s, alternately. "After" has the concurrent
changes to replication too, and commits more often.

| With 40,000 calls | Before | After |
| --- | --- | --- |
| Store workers, cores | 0.73, 0.63 | 0.17, 0.17 |
| Core threads | 0.81, 0.74 | 0.76, 0.90 |
| Log syncs | 0.39, 0.41 | 0.52, 0.59 |
| All threads | 2.15, 1.97 | 1.58, 1.80 |
| **A gateway's first snapshot request, with `limit=1`, s** | 0.38, 0.39 | **3.2, 3.3** |
| The next three full snapshots, s | 0.8-2.1 | 0.8-0.9, then 0.32-0.39 |
| The p99 of events meanwhile, ms | 144, 119 | 6, 6 |

| With 400,000 calls, one run each | Before | After, with a preallocated heap |
| --- | --- | --- |
| Store workers, cores | 1.54 | 0.21 |
| p50 and p99, ms | 5.9 and 3,842 | 1.5 and 4.0 |
| A full snapshot, s | 4.6-5.5 | 2.2-2.9, after a first request of 4.8 |

These samples end before the first checkpoint, which is due after about 4 minutes at that rate. A gateway that follows the feed after
a request uses another 0.09 cores.

One longer run, at 50,000 events/s, reached a checkpoint. It used about 0.1 cores a replica, had not ended after 45 s, and raised
each second's highest latency from 2-6 ms to 8-37. A first request during it took **14.6 s**. A whole checkpoint with 400,000 calls was not timed.

At first, the calls left memory 10 minutes after the latest request. An occasional user then paid that price every time, so they now stay.

The first request is the price, and it grows with the events of the live calls. An early version took 33 s with 400,000 calls at 130,000
events/s. A checkpoint at full speed saturated a 4-core leader at 250,000 events/s, so checkpoints now use at most a third of a core, and a node
that is only a sequencer makes them 8 times less often.

The worker now needs 2.2-2.6 µs an event: about 40% for the file write, 35% for LZ4 and 12% for the index. Storing the leader's
compressed entries unchanged would remove LZ4. It was not built, because held joins make a batch differ from its entry.

### The periodic stalls

The [stalls every 6-9 s](scale.md#periodic-stalls-at-37500-eventss) reproduced on separate machines with no consumer, at 50,000 events/s:

| Build | The leader's p99 and maximum, ms |
| --- | --- |
| Before | 2,410 and 2,570 |
| Before, with a preallocated heap of 1.5 GiB, which it outgrew, and CUBIC | 350 and 600 |
| After, with the default heap and CUBIC | 14 and 41 |

The guess that writeback delays the log's syncs was wrong: a separate process synced the same disk every 20 ms, and never took over
9 ms in the first run. The worst stalls went with the growth of the heap, which the live calls and their checkpoints drove to 2 GiB. The two causes were not
separated further.

## The first snapshot

A gateway's first request replayed up to 1 GiB of segments, which took 3-15 s.

| Option | Result |
| --- | --- |
| Always follow the feed | 0.09 cores a gateway at 25,000 events/s, and so about one at 250,000 |
| More frequent checkpoints | Not built: a replay skips only the calls that end within it, so the cost approaches the first row's |
| **Follow it up to 10,000 events/s** | Chosen: 4.1 µs an event in one run, or 0.02 cores at the average load, and nothing at the peak |

A request in the first minute after a start, or late in a peak, still waits. The gain with a full 1 GiB to replay was not timed.

A replay could also pass a segment's end just as a checkpoint became due there. That checkpoint then started again from the previous
one, while requests waited. It now moves to the next segment's end.

[The store's cost at high rates](feed-throughput.md) has since been halved.

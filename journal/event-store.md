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

# The feed at 250,000 events/s

## Problem and method

With [96 switch nodes](scale.md#ten-times-the-size-again), the feed's leader ordered 177,000 of 250,000 events/s on its 4 cores, and one
follower never caught up. That run was not repeated. **Everything here measures the feed in isolation**, with
`scripts/time-feed`: no shard log, no network link, no TLS, one gateway and one consumer.

96 mock publishers each send a message every 2 ms. Events average 274 bytes, 400,000 calls are live, and 2% of the events are
cross-shard joins. Latency runs from an event's scheduled time to the consumer.

## Result

The runs alternated on one otherwise idle 32-core machine, with 10 s of warm-up and 6 s measured, so they include some compilation and no
checkpoint. The leader and one follower shared the disk. The other two replicas used `tmpfs`, because four would have needed up to 290 MB/s.

| | Before (`606e73d`) | After (`ff50e69`) |
| --- | --- | --- |
| Delivered events/s | 250,300, 250,400 | 250,400, 250,600, 250,200 |
| p50, ms | 8.3, 8.4 | 10.6, 11.8, 11.7 |
| p99, ms | 19.7, 21.7 | 18.9, 31.3, 25.9 |
| The leader, µs of CPU an event | 8.5, 8.7 | 6.6, 7.1, 6.9 |
| Its `core` thread | 3.6, 3.6 | 2.9, 3.1, 3.2 |
| Its `event-store` | 2.0, 2.1 | 0.9, 1.0, 1.0 |
| Its `feed-compressor` | 1.8, 1.7 | 1.5, 1.5, 1.5 |
| Its `wal-sync` | 0.6, 0.6 | 0.4, 0.4, 0.4 |
| The follower on disk | 4.9, 5.0 | 3.6, 3.7, 3.9 |
| The gateway | 7.9, 7.7 | 6.5, 7.0, 7.0 |

**The old code carried the rate too**, once it had enough cores, with its core thread 90% busy. The changes save a fifth of the leader's
CPU, and cost 3 ms. The core thread misses the aim of 2 µs.

A limit of 27 s ended the first old run before its result, and every run before its catch-up time and final event count. A violation
would have stopped the consumer, so the delivered events were in order. Smaller runs on 8 cores did reach the final count.

## Each change

The first three rows are thread CPU times of one step, on 600,000 events in entries of 500, in the last three of five rounds on a busy 8-core machine.

| Change | Before, µs an event | After | Cost |
| --- | --- | --- | --- |
| The leader keeps the plain events of its entries, and does not decompress them | 0.34-0.49 | 0.04-0.06 | Memory until the commit |
| Segments store the leader's Zstandard frame | 1.56-1.90, and 171 bytes | 0.75-0.88, and 126 bytes | A read takes 0.63-0.66 instead of 0.27-0.41. A journal takes 530-850 µs for each of its events instead of 130-190, because blocks are larger. |
| A hash filter before the holdback queue, with shards up to 0.4 s apart; **removed** (`69174f2` has it) | 0.35-0.51 | 0.28-0.42 | Its first version missed local joins of held calls, which 16 of 300 simulation seeds found |
| An entry every 2 ms, not whenever the compressor is idle | `wal-sync` 0.6, compressor 1.7 | 0.4 and 1.5 | Latency. The figures are from the table above, where the compressor also stopped taking the entries' headers. |
| The leader's cycles 0.5 ms apart; **removed** (`ff50e69` has it) | Core 6.8 | 7.1 | One pair at 80,000 events/s on the busy machine, whose run queue batches input anyway. At 250,000, the first row explains about all of the core thread's gain. That run was not repeated without the pacing. |

[An earlier entry](event-store.md#live-calls-on-demand) rejected storing the frame, because held joins make a batch differ from its entry. A
block now lists the runs of bytes that it shares with the frame, and holds the rest itself.

A dedicated sequencer still builds the call index and the lineage, which only gateways read. Gateways copy its sealed segments as files, so
they would otherwise have to decode them.

## The remaining bottleneck

Sequencing alone takes 0.2 µs an event, which is the floor of the core thread with this design. It uses 15 times that. A profile at 100,000
events/s, with the same five events per message:

| Part of the leader's core thread | Share |
| --- | --- |
| `recv` | 22% |
| Netty's event loop and `epoll_wait` | 16% |
| Parsing and accepting messages | 14% |
| Applying entries | 14% |
| `send` | 10% |
| Packing entries | 9% |

So half of the time goes with the publishers' 48,000 messages/s. Real switch nodes with the default rounds of 1 ms can send twice as many,
so a cluster of this size should use rounds of 5 ms. Two next steps were not built: the leader could ask for that interval in its progress
reports, or another thread could read the publishers' sockets.

## The follower that never caught up

A copy had one chunk of 1 MiB in flight. Each request waited for the source's core thread, its store's queue, its core thread again, and
then a local write and sync. The source was a random replica, which could be the saturated leader. 60,000 events/s corresponds to
50-100 ms per round trip. A replica with a gap takes no entries, and the leader keeps them for only 10 s, so each copy ended in a new snapshot and a larger
gap. This explanation comes from the code; the failure was not reproduced.

Now up to eight requests are in flight, for files and for single events alike, and the leader is the last choice. The window shrinks when a
reply takes over 200 ms, since heartbeats share the connection. `CatchUpTest` counts the round trips. Chunks of 8 MiB were not built: they
would block the source's core thread, and still leave each stage idle in turn.

After a pause of 8 s at 100,000 events/s, a follower caught up in 2.5 s (428,000 events/s) instead of 4.5 s (284,000). That is one run each, over loopback on
the busy 8-core machine, and includes the smaller segments. At 250,000 events/s on 32 cores, with all four replicas on one disk,
`cb11d30` caught up from a pause of 12 s in 5.0 s (861,000 events/s). That run had a p99 of 29 ms and 3.3 µs an event on the core thread, and all its 8.9 million events arrived in order.

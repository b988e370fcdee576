# The commit path

**Problem.** Every event is committed twice, in its shard and in the feed. At peak a shard gets one entry every 8 ms, so
batching inside a group gains nothing, and every extra message per entry counts.

| Decision | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| Commit index of a shard | Rides on the next append, or on a probe after a quiet tick. | A message per commit: 6 messages per entry instead of 4, though no one waits for a shard's followers. |
| Commit index of the feed | Sent at once, with no reply. | Waiting for the next append, which would add its gap to every delivery. |
| Learners | Get only committed entries: one message instead of two, and nothing to truncate. | Sending early saves only the transmission time. |
| Loss and reordering | Always pipeline. A rejection rewinds and raises a generation number, which voids the other rejections. | Separate probing and streaming states. |
| Congested connection | One 4 KiB append per group may still be in flight. | Sending nothing, which was the first version and starved groups; see `replication-simulation.md`. |

## Measurements

`CommitBenchmark`: three JVMs, 150-byte entries, synced, Poisson arrivals, latency from the scheduled time, one 8 s sample
each. Latency is that of the worst node. Cores are the sum, and include the load generator's 100 us timer. The 8-core machine
was shared, so the library figures, which were taken earlier, are only a rough comparison.

| Entries/s | Groups | Cycle pacing | Load average | p50 | p99 | Cores | p99 of adapted MicroRaft; of a log with no Raft |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000 | 48 | None | 3 | 0.74 ms | 3.4 ms | 2.6 | 3.8; 1.8 ms |
| 100,000 | 48 | None | 6 | 1.3 ms | 9.6 ms | 2.8 | 8.0; 1.4 ms |
| 25,000 | 192 | 500 us | 7 | 1.6 ms | 6.4 ms | 1.7 | |
| 25,000 | 192 | 500 us | Not recorded | 3.9 ms | 21 ms | 1.1 | |
| 100,000, with a profiler | 192 | 500 us | 11 | 4.8 ms | 48 ms | 1.9 | |

Four times the rate costs 8% more CPU, so cycles dominate and entries do not. The two equal runs differ by a factor of three, so
the comparison at 100,000 a second, which this loses, has to be repeated on a quiet machine.

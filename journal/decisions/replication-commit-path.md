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

## Beside MicroRaft and a log with no Raft

The earlier library figures came from a faster machine, so both were rebuilt as throwaway programs on this project's sockets and files.
They use one thread that syncs before it sends replies; MicroRaft 0.9's `flush` does nothing. All four alternated on an otherwise idle
8-core virtual machine with a noisy host, with 48 groups. A cell has three runs, of the worst node.

| Entries/s | System | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- | --- |
| 25,000 | MicroRaft, adapted | 3.3, 2.9, 3.1 | 10.7, 9.0, 9.7 | 1.4-1.5 |
| | This core, immediate | 1.5, 1.3, 2.5 | 7.9, 7.4, 7.9 | 2.4-2.5 |
| | This core, 1 ms rounds | 2.7, 1.9, 3.5 | 8.9, 6.5, 10.3 | 2.0-2.1 |
| | No Raft | 1.1, 1.2, 3.7 | 5.6, 5.7, 15.9 | 1.0-1.3 |
| 100,000 | MicroRaft, adapted | 3.7, 4.8, 9.2 | 17.3, 14.1, 26.5 | 1.3-1.5 |
| | This core, immediate | 2.1, 3.1, 2.1 | 9.4, 11.0, 7.9 | 2.7-2.8 |
| | This core, 1 ms rounds | 1.8, 4.8, 1.4 | 7.9, 17.1, 4.1 | 2.1-2.3 |
| | No Raft | 1.8, 1.8, 1.1 | 13.1, 9.0, 2.9 | 1.2-1.4 |

With immediate commit, this core beat MicroRaft's latency in all six runs, on up to twice the CPU. It did not reach the 3.8 ms that
MicroRaft had on the faster machine. The other two have no sync thread, checksums or snapshot files. Syncing on the core thread
was not adopted, because a slow disk would then stop heartbeats and commands.

## Cost per entry

100,000 entries/s in 192 groups with 2 ms rounds, alternately. Each row after the first differs from it in one way.

| Variant | Cores | p99, ms |
| --- | --- | --- |
| `9368609` | 1.77, 1.83, 2.07 | 4.5, 4.9, 11.9 |
| The core thread copies and checksums the log batch, as before | 2.09, 1.81, 1.92 | 10.0, 5.2, 8.0 |
| The leader syncs its own entries at once | 1.89, 1.94, 1.97 | 5.0, 5.4, 7.4 |
| `fdatasync` instead of `O_DSYNC` | 1.72, 1.90, 2.09 | 4.8, 6.3, 10.1 |

No difference exceeds the noise. The first stays because it moves copying off the busiest thread. `O_DSYNC` stays because it won alone: a write
of 24 KiB took 556, 409 and 351 µs against 857, 545 and 419. Adding `O_DIRECT` gave 573, 636 and 300, and catch-up needs the page cache.

Appends and replies are also flat headers beside aliased payloads (`3961e64`). **That gained nothing measurable here**: 2.43 cores against 2.39 and
2.52, with a generator that still had its timer. The guess had been that objects per entry dominate. But at 25,000 entries/s, the sync took 25% of
the profile, its two hand-offs 19%, sockets 17% and parsing 3%. On a switch node's core thread, parsing peer frames fell from 5.3% to 4.6%.

One acknowledgment per batch, and one encoding for the wire and the disk, were therefore not built. Different peers hold different groups,
so they cannot share a batch's bytes either.

## Back to Protocol Buffers

The flat headers needed 220 lines, a second queue per peer and a second dispatch path. `3c644e3` makes appends and replies ordinary group messages again;
`614bf55` is the last commit with the hand-written codec. Payloads still share the received frame's memory. Only a configuration entry is copied, because it stays.

A throwaway program built, encoded, copied, parsed and read batches on one thread, with the nodes' JVM options. Half of the messages were appends of one
400-byte entry, and half were replies. The builds alternated on a busy 8-core machine. Figures are per message, for sender and receiver together.

| Messages a batch | Thread CPU, ns: hand-written | Generated | Allocated bytes: hand-written | Generated | Wire bytes: hand-written | Generated |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 247, 333, 244 | 529, 680, 467 | 974 | 1,426 | 263 | 231 |
| 32 | 158, 137, 116 | 310, 446, 315 | 655 | 1,232 | 256 | 224 |
| 256 | 133, 111, 128 | 340, 435, 369 | 641 | 1,201 | 255 | 223 |

Alone, the generated code takes two to four times as long. But 25,000 entries a second are at most 100,000 messages, so by calculation the whole cluster
pays 0.015-0.035 of its 7.3-7.8 cores, under 0.5%. It allocates up to 58 MB/s more, which is 12% of [the switch nodes' rate](switch-cpu.md), and sends 3 MB/s less.
The loop has warm caches, so a node's cost may be higher; whole clusters were not compared again, since their runs differ by more than that. The simpler code stays.

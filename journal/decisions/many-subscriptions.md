# 70,000 streams, 3,000 applications and a day of creation ids

## Acknowledgments

**Problem.** Each stream acknowledges once a second, and every replica of the feed applies that on its core thread. Gateways align their batches, so 73,000 streams caused a burst of about 22 ms in every 100.

A microbenchmark applied shuffled acknowledgments to 73,000 subscriptions, with the node's JVM options, once each on a busy machine:

| | Parse, µs | Apply, µs | Bytes | Capturing a snapshot, first call, ms |
| --- | --- | --- | --- | --- |
| An `Operation`, which copies the subscription's state | 0.7-1.0 | 2.0-2.3 | 64 | 19 |
| A `CompactAcknowledgment` (chosen) | 0.12-0.16 | 0.5-0.7 | 17 | 11 |

The compact form is four numbers, and finds its subscription by the consumer epoch. If it has no effect, its gateway sends the whole operation, so the checks and errors exist once.
Reading an `Operation` in place would have needed no new format, but keeps its bytes and the leader's parsing. Saving cursors less often would repeat more events after a crash.

Three metrics for each subscription would be 219,000 series in every scrape, so a node reports the 1,000 that are farthest behind. The default limit doubled, since one application gets half of it.

## Tokens

**Problem.** Each node proposed one change at a time by compare-and-set, so a hundred concurrent requests timed out.

| Design | Result |
| --- | --- |
| A node combines its waiting requests | Enough for four nodes in the simulation. On 109 machines, 1,000 concurrent requests spread over the nodes, and 4,675 of 7,340 attempts timed out, because only one node wins each version. |
| The leader also merges the nodes' changes (chosen) | `outsourcer` created its 3,000 tokens and 73,000 subscriptions within about 35 s, in two runs. |

`TokenChangeMerger` states why a delayed copy cannot restore a revoked token.

## Creation ids

`shift-change` at 250,000 events/s creates 12,250 calls a second. A day of them is 5.7 million ids for each of 192 shards, or 12 million where one of three sites has 70% of the traffic.
The limit rose from 4 to 16 million. The memory budget already bounds them, at 620 MB for each of 96 nodes. `CreationTableTest` runs one shard's rate with a hundredth of the lifetime.
A snapshot of that size, and the hourly sort of a full bucket on its shard's loop, were not measured.

## Syncs of a busy feed replica

At 250,000 events/s, a sequencer's core thread ran for 45-60% of the time, and spent another 30-55% in syncs. A loop with no shards now gives its syncs to the standby thread once both together exceed half.
Its gain alone was not measured.

# The second attempt at a flat path

**Problem.** After `flat-actions.md`, an action still took about 47 µs and 11 KB on the three switch nodes, outside replication, storage and
publication. The goal was 24 µs and a few KB, and a shorter critical section.

**Result. The goal is missed.** Alone, the path is 14% faster and allocates 7% less. The critical section no longer has any applying in it.

## Where the time goes

A harness ran one owner and two followers of 64 shards on one thread, with a mock log and the action mix of `shift-change`. Variants ran at the
same time on one 8-core virtual machine, and still differed by about 1.5 µs. Only the figures within a row compare.

| Question | µs an event |
| --- | --- |
| Rounds of 25 events: back to back; 1.5 ms apart | 19; 34 |
| Between rounds: sleep; sleep on a pinned core; spin | 41; 41; 32 |
| 64 shards; 2 shards, in consecutive runs | 38; 32 |
| Inlining: as shipped; the JVM's default; less; much less | 35; 36; 39; 46 |
| Allocation prefetch: default; further ahead | 35; 38 |

Nearly half of the time is therefore spent on code and data that have left the caches since the last round, even if the thread keeps its core. A round
has about 15 kinds of action among its 25 events, so most code runs once. In the cluster's profile, generated Protocol Buffers code was a fifth of
this path, and no method was over 2% of the thread.

## Changes

| Change | Its own gain |
| --- | --- |
| Stages. The owner applies an entry from its parts without decoding it, and indexes its entries in flight only on demand. | 36.7 to 34.9 µs in one comparison, and 35.4 to 36.5 in another: none shown |
| The owner publishes before it applies, and followers apply when the round is over | About 15% of the thread's time left the critical section. Latency was not measured alone. |
| Records and shared wire primitives for requests, replies, joins and locks | 36.5 to 33.1 µs |
| Loading a round's calls ahead | 0.9 µs; see `parallel-stages.md` |
| A join's `Commit` and `Committed` leave with the next round | Core threads: 81.0 and 80.4 to 78.5 and 76.8 µs. Socket writes: 7% fewer. |
| The usual WebSocket frame is unmasked in an array | Reading commands fell from 1.1-2.4% of the thread to 0.4% |
| Inherited outcomes, holds, playbacks and plain JSON strings are copied undecoded; no timer for a follower's batch; no copy of a committed entry | Each is below the noise |

The harness went from 47.4 to 41.0 µs, and from 9.9 to 9.2 KB. The table below is `shift-change` at scale 0.5 with one consumer, on 3+1 nodes and 8 cores,
under a profiler, in alternating runs. It includes the changes to rounds, snapshots and the routing of new calls that were made meanwhile.
The first two runs of the new build had about half as many socket writes an event, and the third a fifth fewer.

| Switch nodes, per event | `206ed20` | `69d674ba` |
| --- | --- | --- |
| Core threads, µs | 170, 170, 169 | 126, 127, 142 |
| Of that, this path | 96, 94, 92 | 63, 63, 76 |
| Allocation, KB | 13.8, 13.7, 13.9 | 11.3, 11.2, 11.5 |

## Rejected without building

| Idea | Reason |
| --- | --- |
| Apply an entry when it is proposed | It moves the apply into the critical section, and a lost leadership then needs an undo log. |
| Let the owner apply in large batches too | An estimated 2% of the thread. Directives, retries and joins all read the applied state. |
| Followers apply nothing | A takeover would replay each shard's log. |
| Calls in off-heap tables | The collector's threads take under 3 µs, and a lookup would miss the caches just as often. |
| A join's participant votes before its lock is saved | It would save transfers a round, but a new leader could commit the decision after the lock was lost. |

## Other paths

An HTTP command costs about 35 µs more than one by WebSocket. A third of that is its own socket write, and most of the rest is Netty's codec. `bench paths` still gives
4,200 against 9,700 commands/s. `call.joined` still lists every leg of a conference, because release 0.1.0 promises that context.

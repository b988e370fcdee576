# Replicating the feed to a dozen gateways

## Problem and method

Relays [forwarded the leader's appends](scale.md#the-feed-leaders-link), so the leader sent four copies at best. A learner that
lagged was served directly, so an overload put all 14 copies on the leader's link: 158 MB/s at 56,000 events/s.

The runs below use three sequencers of 4 cores and twelve gateways of 2 cores, on separate virtual machines. Three mock publishers
on one more machine send events of about 280 bytes for 192 shards, 2% of them joins. There are no consumers, and no run is checked
for violations. Latency runs from an event's creation until a replica applies it, corrected for the measured clock offset. Each
row is one sample of 20 s. The mock's text compresses better than the benchmark's: 1.75 times with LZ4, against about 1.3. The
harness is not in the repository.

## Who sends to whom

| Option | The leader's copies | Problem |
| --- | --- | --- |
| Direct | 14 | The link ends near 38,000 events/s |
| Voters forward the leader's appends (commit `3961e64` is the last with it) | 4, or 14 in an overload | Each voter sends six copies |
| The same, over several hops | 3 or more | Not built: a lagging learner's entries still come from the leader |
| **Any replica serves learners from its own committed log** | 2 | Chosen; a slow relay delays its subtree |

A relay runs the leader's `Replicator`, so windows, rewinds and disk reads needed no new code. The leader plans the tree, probes
each learner once a tick and sends the snapshots. It also announces the lowest index that anyone needs, or a relay would compact
the entries of a learner that it is about to get.

| At 25,000 events/s | The leader's MB/s | Its core thread | Gateways' p50, ms | Their p99, ms |
| --- | --- | --- | --- | --- |
| Direct | 98 | 0.39 | 7.5-9.2 | 15-21 |
| Forced to the deepest tree: the four fastest gateways | 14 | 0.30 | 8.7-9.7 | 17-20 |
| The four slowest, three relays from the leader | | | 11.7-15.1 | 22-33 |

A hop costs about 1.3 ms, so the fan-out follows the rate, and a quiet feed uses no relay.

Wrong guesses about a failed relay:

- A learner that is behind and answers the leader was taken as cut off, unless it was still catching up. Three simulation seeds then
  hung, probably because the relay had compacted what such a learner needed. The learner now reports a silent relay itself.
- A slow learner moved to the end of the order. That shifted every later route and discarded what was in flight. It now swaps with one learner.
- A paused voter was detected only through its learners, which took longer than the 450 ms that the earlier relays needed. The leader
  now watches each voter's own progress.

## Compression

| At 250,000 events/s offered | The leader applies | Its MB/s | Its p50 and p99, ms | Its threads, in cores |
| --- | --- | --- | --- | --- |
| Plain | 207,000 | 99 | 2,264 and 4,514, growing | Core 0.60 |
| LZ4 on the core thread (commit `092b187`), three runs | 250,000, 242,000, 226,000 | 78, 84, 69 | 14 and 228, 13 and 668, 25 and 1,890 | Core 0.65-0.69 |
| **Zstandard level 1 on a worker**, two runs | 248,000, 250,000 | 63, 62 | 11 and 294, 18 and 113 | Core 0.51, compressor 0.40 |

The last two LZ4 runs include an unpaced [checkpoint](event-store.md#live-calls-on-demand) on the leader, so only the bytes and cores
separate the codecs. Below 16 MiB/s the links have room, and compression is off: it costs the leader 1.6 µs an event.

The first version had one compression in flight. The mock never built a backlog with it, but 96 real switch nodes did: the core thread (66%) and the
compressor (28%) then alternated, and the feed stopped at 150,000 events/s. In that run, skew between shards also held 22,000 events, and
searching one ordered set of waiting joins took 20% of the core thread. Compressions now overlap, and each shard has its own set.
Offered 300,000 events/s by the mock, three replicas on one machine applied 131,000 before those two changes, and all of it after, at a
p99 of 62 ms. The tables on this page are from before them.

## Result, and the remaining limit

| Offered, with 400,000 calls | The leader's MB/s | Highest of a relay | Gateways' events/s | Their p50, ms | Their p99, ms |
| --- | --- | --- | --- | --- | --- |
| 25,000 | 48 | 39 | All of it | 7-11 | 14-25 |
| 150,000, during a checkpoint | 38 | 38 | All of it | 18-26 | 98-400 |
| 250,000 | 62 | 66 | 240,000-250,000; one 194,000 | 35-87; one 3,758 | 277-1,063; one 5,990 |

At 250,000 the gateways' two cores are the limit: the feed takes 1.1, and the machines' network tunnel about 0.5. Their stores fall behind and they refuse
entries. The slowest one ended as a leaf, and the leader's traffic did not rise. Larger gateways were not tried with the mock.

# Ten times the size on shared hosts

## Questions for separate machines

1. At 250,000 events/s, does a tree that [replaces slow relays](slow-relays.md) lower the gateways' p99?
2. Is an unfiltered stream limited by its gateway, its connection or its consumer's machine?
3. How many gateways does `outsourcer` need, and what saturates first then? Do its 73,000 streams connect, now that a client probes only four gateways?
4. Is the memory flat once closed calls expire?
5. On the final code: do the large workloads, `three-sites`, a site's loss and `backlog` hold their limits, and how do Kafka and 0.3.0 compare?

**Result.** The customer's size holds in three sites, also through a site's loss. At 250,000 events/s the rate holds for 20 minutes and filtered streams come close to 200 ms. Half of the unfiltered streams miss it by seconds, and `outsourcer` still collapses.
[Performance](../../docs/operators/performance.md#separate-machines) has the figures and the method. The code changed between the runs, and none isolates a change.

## Where the time goes

Latencies are p50 / p99 in ms, from an event's creation. The last column is 290 s of `shift-change --scale 10` on 96 switch nodes.

| Stage | Least possible | 24 nodes | Three sites | 250,000/s |
| --- | --- | --- | --- | --- |
| To the shard's commit | 3: a round trip and a sync | 3.0 / 9 | 40 / 71 | 4.0 / 17 |
| Until a gateway has it | 8: three round trips and two syncs | 11 / 20 | 53 / 82 | 30 / 134 |
| Until it is written to streams | 8 | 11 / 20 | 56 / 79, by coarse buckets | 38 / 230 |
| Action to a filtered consumer | 10, or 45 in three sites | 18 / 33 | 67 / 136 | 60 / 221 |
| To an unfiltered one | The same | 18 / 33 | | 78 / 7,729 |

Percent of the time in that last run, as median / p90 / highest machine:

| | Switch | Feed's leader | Other sequencers, highest | Gateway | Generator |
| --- | --- | --- | --- | --- | --- |
| Own code | 9 / 11 / 18 | 19 | 8 | 28 / 32 / 33 | 35 / 42 / 42 |
| Own system calls | 3 / 4 / 5 | 6 | 4 | 4 / 5 / 5 | 6 / 7 / 7 |
| Tunnel, interrupts and sampler | 19 / 22 / 28 | 21 | 8 | 9 / 10 / 10 | 22 / 24 / 24 |
| Waiting for the disk | 1 / 1 / 1 | 2 | 1 | 1 / 1 / 1 | 0 |
| Stolen | 5 / 13 / 37 | 13 | 7 | 2 / 15 / 42 | 3 / 6 / 6 |
| Idle | 64 / 69 / 76 | 38 | 80 | 56 / 62 / 67 | 39 / 47 / 47 |
| Main thread, running | 31 / 38 / 53 | 61 | 35 | 56 / 60 / 65 | 52 / 57 / 57 |
| MB/s in; out, median | 3.6; 4.3 | 81; 70 | 35; 46 | 35; 82 | 62; 11 |

Why the last events were last:

- **All gateways together.** Their p99 for the feed moved between 50 and 210 ms from minute to minute, in step, so the cause is above the relays. The feed's leader had 13% steal time, and its core thread ran or waited for a core 71% of the time.
- **One gateway** had 45% steal time throughout. It was recovering but kept 18 streams, at a p99 of 170-370 ms.
- **Unfiltered streams** have almost no capacity to catch up. A lagging one costs its gateway 7.7 µs an event, of which 4.4 is compression. Its consumer's thread is half busy when live.
  One lagging stream's connection had a round trip of 61 ms and 1.4 MB unread at the consumer, while most gateways wrote within 220 ms. That points at the generator's machine, but was not isolated.

## Unfiltered streams

| Observation | Change |
| --- | --- |
| Two streams on one gateway read 154,000-217,000 events/s, and fell 78 s behind. Their sockets were empty. Each step of 512 KiB waited for its slowest helper, so only two threads were busy. | Steps of 2 MiB behind a fast feed, and a late stream with a high rate moves to a gateway with none. In the next run, the longest lag was 9.6 s. |
| The benchmark's own counting took a third of the consumer's thread. | It finds a join's calls without a parser, which was an eighth. |
| Generators that started up to 18 s late caught up with their schedule, and their streams never did. | More time before the start, and a longer fill |

## `outsourcer`

| Run | Result |
| --- | --- |
| Scale 0.6, 12 gateways, no tenants | 54 / 382 ms. Most of the tail coincided with the generators' first collection. Gateways made 38,000 writes a second, and were 44% idle. |
| Full size, 24 gateways, 26 generators | It collapsed while the streams connected. Each client that found a gateway slow probed all 23 others, on a new TLS connection after each timeout. Gateways had up to 14,600 connections for 6,000 streams. |
| With four shared probes | The streams connected, and had a p99 of about 100-350 ms during the fill. At the step from 47,000 to 250,000 events/s, the [relay tree](slow-relays.md#wrong-guesses) fell 3 s behind. Gateways were 10-45% idle. Of their delivery and reader threads' time, 17% was TLS handshakes and 20% reading the store. |
| With that tree fixed, and less reading for small groups | The p99 was about 100 ms during the fill, and 3 s within 10 s of the step. It then grew by 4 s in every 5. No server's data was kept, so **the limit is not known**. |

The sequencers and switch nodes kept the full rate in the third run. What to try next, at a size that one can afford to repeat:

- Find the highest scale that holds. The step at the end of the fill may start a collapse that a steady load would not.
- The source of those handshakes is unconfirmed. An acknowledgment over HTTP waits for the feed, so a late feed should make each such stream open another connection.
- A client that times out reconnects with an old offset, which costs more than its live stream did.

## Kafka in three sites

One run each, of 12-20 s, with the worst site's p50 / p99 in ms. Producers have one request in flight. The last four have events that LZ4 shrinks to about a quarter.

| Tuning | Result |
| --- | --- |
| Random bytes, no compression, four producers in each site | 757 / 1,418 |
| LZ4, four producers | 217 / 389 |
| **LZ4, two producers** | 226 / 342 |
| LZ4, a partition led from each producer's site | 277 / 460 |
| LZ4, consumers read their own site's replica | 285 / 417 |

Kafka waits for every in-sync replica, and each step is a fetch with a whole round trip. Without compression, each fetch probably also waits for the tunnel's bandwidth, which would explain the earlier runs of 2 s.

## Mistakes

- The generators' files of the 20-minute run, and the profiles of the first collapse, were too large to copy, and their machines were released before that was noticed. The former's figures are each generator's own summary.
- One starved generator stayed in use for four runs on 24 nodes. That left one clean run of `shift-change`, and no third pair with release 0.3.0.
- Not measured: `outsourcer` in three sites, a cluster for exactly four times the size, and flapping, one-way cuts and drains of a site on separate machines.

# The collapse of `outsourcer`

## Questions for separate machines

1. At the step to 250,000 events/s, which thread of which role saturates first, and what keeps the cluster from recovering? One machine cannot hold 73,000 streams beside the full feed.
2. Do the fixes remove that collapse? If not, what is the highest scale that holds?
3. On the final code, do `three-sites`, each loss of a site, `backlog-external` and `shift-change` hold their limits on 24 switch nodes, three times each?
4. Does `shift-change --scale 10` hold its limits on 96 switch nodes, and `outsourcer` in one site and in three?

**Result.** The collapse was several feedback loops in the gateways. `outsourcer` now carries its whole load with no violation, but **misses its p99 several times over**.
[Performance](../../docs/operators/performance.md#separate-machines) has the final figures.

## Runs

All had 24 switch nodes of 3 cores, and gateways and generators of 8. Each is one run on other hosts, so **no row isolates a change**.

| | Code | Gateways | Hosts | Result |
| --- | --- | --- | --- | --- |
| 1 | Before | 16 | Steal time under 10% on most gateways | The p99 passed 1 s within 15 s of the step, and grew to 18 s. A 401 for a new token ended one of 18 generators. |
| 2 | With the first four fixes below | 16 | 55-60% on two gateways, and 54% on the feed's leader | 200-800 ms for 12 s, until that leader handed off. It then grew to 22 s. A 401 ended two generators. |
| 3 | With all, and with the [shares of the catch-up time](../../docs/contributors/delivery.md#sharing-a-thread) | 24 | Under 10%. The worst four of 53 machines were left out. | No collapse, also through the 5,000 transfers/s. Filtered streams 60 / 793 ms, unfiltered 68 / 1,121. |

## Causes and fixes

| Measurement | Fix | Its effect in the next run's profile |
| --- | --- | --- |
| Run 1: each gateway had only 20-40 lagging streams, but their groups scanned ten times the feed's rate together, and none arrived. That took a core for decompression, 0.6 for matching and one for the collector. Only 1.7 s of the feed was in memory. | `RoutingKeys`: each event's agents and queues are hashed once for all threads and scans. The recent pages hold 5 s. | The readers were idle until streams were over 5 s late. |
| Run 1: each gateway answered about 10,000 probes of `/healthz` a second, by its socket writes. About 3,000 clients probed it 2.5 to 7.5 times a second. | `ProbePacer` gives each client the time of its next probe. The price is a failover of idle streams that is up to 2 s later, on such a gateway only. | At 42,000-44,000 events/s, the delivery threads took 1.5 cores instead of 1.7, and the core thread 0.33 instead of 0.42, with the next row. |
| Run 1: finding the local stream of each of 73,000 acknowledgments a second took 14-23% of the core thread, in cache misses on string keys and in wake-ups. | `onCursorMoved` finds it by its epoch, and wakes nothing if the stream has sent that event. | 4% |
| Run 1: every change of a token queries all nodes, and each scanned all subscriptions for warnings. That was 43% of a core thread that was 66-100% busy, and gateways lost their leader. | The warnings are reused for 20 µs for each subscription. | In run 3, all streams connected within 47 s, and no gateway stopped serving. |
| Run 1: two gateways stayed 3.5 s behind the feed with half of their CPU idle. Their relays read the log from the disk, since its cache held 0.5 s. | The cache is a 128th of the heap's limit instead of a 512th. | Not isolated |
| Run 2: two healthy gateways with 14,000 streams stayed 3.5 s behind a relay with 59% steal time. A new leader builds its tree with no scores, and swaps by score are limited to one in 2 s. | A relay that is 0.2 s behind a leaf is swapped with it, five times a second. | In a simulation, the old rule fails in the 11th round of late relays, and the new one passes all 20. |
| Run 2: four gateways closed all their streams 0.6 s after the feed's leader changed. They were about a second late, so they had not caught up with the new one within their timeout. | A replica that serves continues while it applies its leader's entries. | No leader changed in run 3. |
| Run 2: validating the offsets of resumed streams decoded every event. | Those scans use the shared signatures too. | They left the profile. |
| Both: a starved node answered 401 to a token whose creation had returned. By the code, its creator waits only for reachable nodes, and only for 1 s. The logs do not show which applied. | A creation waits up to 5 s for each node that was reachable within the last 1.5 s. | No 401 in run 3 |

## Wrong guesses, and what failed

- **Acknowledgments over HTTP do not open connections.** A gateway accepted 4-80 connections a second until it had collapsed. The handshakes of earlier profiles were an effect.
- **Full sockets were no cause.** Most gateways blocked no stream. The lagging ones came from moves and from shedding.
- **Priorities.** In run 2, a third of the gateways had their core thread's slice cut to 0.3 ms, and a third had `nice` 5 to 10 on their other threads. The core thread waited for a CPU 14-22% and 11-19% of the time, against 20-22%.
  That is too little for a default that would favor other processes of a shared machine.
- The first test of the relay's swap passed without the fix. It needed more late relays than the old rule has swaps.
- If every relay of the first level is late, no leaf is ahead of them, and neither rule helps. A simulation shows that; it is not fixed.

## Where the time goes

Latencies are p50 / p99 in ms, from an event's creation. The `outsourcer` column is 50 s of run 3, and the last one 290 s of `shift-change --scale 10` on 96 switch nodes.

| Stage | Least possible | `shift-change`, 24 nodes | Three sites | `outsourcer` | Scale 10 |
| --- | --- | --- | --- | --- | --- |
| To the shard's commit | 3: a round trip and a sync | 4.1 / 23 | 40 / 71 | 4.3 / 30 | 4.9 / 36 |
| Until a gateway has it | 8: three round trips and two syncs | 13 / 55 | 53 / 81 | 38 / 531 | 25 / 498 |
| Until it is written to streams | 8 | 16 / 99 | 55 / 87 | 47 / 921 | 31 / 1,317 |
| Action to a filtered consumer, whole run | 10, or 45 in three sites | 23 / 130 | 67 / 148, any group | 60 / 793 | 60 / 698 |

Percent of the time in run 3, as median / p90 / highest machine:

| | Switch | Feed's leader | Gateway | Generator |
| --- | --- | --- | --- | --- |
| Own code | 16 / 18 / 20 | 12 | 39 / 45 / 47 | 22 / 29 / 35 |
| Own system calls | 5 / 5 / 6 | 4 | 8 / 9 / 9 | 5 / 6 / 7 |
| Tunnel, interrupts and sampler | 32 / 34 / 40 | 12 | 18 / 20 / 22 | 23 / 26 / 29 |
| Waiting for the disk | 1 | 1 | 0 / 1 / 1 | 0 |
| Stolen | 1 / 3 / 13 | 2 | 1 / 5 / 10 | 0 / 1 / 5 |
| Idle | 46 / 51 / 54 | 69 | 32 / 40 / 46 | 51 / 58 / 59 |
| `core` thread, running | 51 / 54 / 55 | 50 | 49 / 56 / 58 | |
| MB/s in; out, median | 12; 13 | 81; 74 | 39; 83 | 52; 9 |

## What stands in the way

| Miss | Measurement | Next step |
| --- | --- | --- |
| `outsourcer`, 0.8-1.1 s | In a typical 5 s, most gateways write within 50-200 ms at p99, and one to four have the feed 0.2-1 s late. On the slowest, the `core` thread runs 55-67% of the time and waits for a CPU 20-29%, so it gains only 4-6% on the feed. Of its time, 25% is decompression, 17% acknowledgments and 10% assigning offsets. | Decompress entries off the `core` thread. Compression is a quarter of the delivery threads' time, and one thread for each filter would share it. |
| Scale 10, filtered streams at 0.7 s | Four of 12 gateways lost 25-40% of their CPU for 40 s or longer, and two had the feed 2-4.5 s late at times. On the three quietest, the p99 of delivery was mostly 50-270 ms. | Not isolated further |
| Scale 10, unfiltered streams at up to 58 s | The three late generators were 14-25% idle for most of that time, with their consumer's thread queued up to 27%. Gateways were 48% idle, and reported full sockets. | Give those consumers machines of their own. That was not tried. |
| `shift-change`, p50 23-26 ms and 13 cores | The switch nodes take 9.4-9.9 cores, 0.4 each, at 1,600 messages and 220 syncs a second. Five or six machines of each run lost over 20%. | Earlier builds had 18-21 ms and 11.4-11.9 cores on other hosts. No comparison on one set was made, so a regression is not ruled out. |
| The p99 during central's loss | Only the link of 70 ms remains, and the p50 is then 145 ms. The p99 was 272-362 ms by generator on the two better sets, so one starved machine exceeds 300. While a second site flaps, one site owns all shards, and its nodes were 87-95% busy. | |
| `backlog`, 5.4 and 7.6 s | Five gateways sent a median of 162 MB/s, and up to 214, during the catch-up. The last streams were on a generator that had two unfiltered ones, or lost 44% of its CPU. | |

`three-sites` took 17.1-17.8 server cores on one set of hosts and 15.1-15.7 on another. The last change of the warm-up was suspected, but the build before it took 16.8-17.2 on the first set.

## Mistakes

- The one run of `outsourcer` in three sites is void. Each site had eight generators, and those of the largest exceeded 20,000 file descriptors while their clients connected. Two of the other 16 ended with a `NoSuchElementException`, which was not diagnosed.
- Only one run of a site's losses, and three of `three-sites`, had both the final code and fairly quiet hosts. The hosts' steal time rose under load, so a short CPU test did not predict it.

## A drained site with two gateways

On one machine each site has one gateway. With two, a drain stalled some Java streams for 5-8 s: each refusal made a stream choose the other local gateway, which is healthy by `/readyz`.
After two refusals a stream now tries another site. The longest stall of three drains fell from 8.7 s to 1.6 and 0.9 s. Marking the gateway as degraded for the whole client was rejected, because it would delay the return after any short refusal by 15 s.

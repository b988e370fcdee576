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

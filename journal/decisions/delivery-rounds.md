# Delivery that follows the feed's round

## Problem

At the peak on 32 cores, the delivery threads took 96 µs of CPU an event, summed over three gateways. Each gateway spread 100 streams over
eight threads, and each thread woke for every round and matched every event. A write budget with a timer paced the rounds once more after
the feed had. In a profile, `send` was 33% of those threads, rendering 14%, framing with its buffers 10%, matching 7% and Netty's flush 4%.

The floor's three gateways took 1.05-1.07 cores on one of the 8-core machines below, at 3 ms rounds, of which 0.11-0.13 was user time. They
made 76,000 sends a second, so a send costs about 10 µs there. Writing on the event loop, instead of on a second thread, saved 0.02 cores.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to write | After every commit. Commits that arrive during a round share the next. | The write budget, which cost 2.7 ms at the median in a broadcast |
| Which thread | A delivery thread | The core thread. The floor gains 0.02 cores, and 0.5-1 ms of writes would delay each round's replication. |
| How many threads own streams | One for 512 connections, and another while 24 readers catch up. One with no stream wakes once per 384 KiB. | Moving streams between threads, by reasoning only: acknowledgments, timers and throttled reads would have to move too. |
| Load that arrives after the connections | Workers share a flush while its thread waits; one more wakes for each millisecond that it has taken. | An interval of 0.15 ms: 0.49-0.54 cores against 0.28-0.48, and no latency gain above the noise |
| The write | `send` on the descriptor from a reused buffer, after `SSLEngine.wrap` under TLS. What the socket refuses goes to the pipeline. | The pipeline, which only its event loop may use |
| Where JSON is kept | One heap array per event, copied into that buffer once per filter and transport | An off-heap ring as in the floor, by reasoning only. The copies are 2-5% of the profile, and pages outlive rounds on several threads. |
| Render workers | Only while a delivery thread is busy | For every page of 32 KiB, which a round at the peak reaches |

Limits were divided by the number of threads. They now count the whole gateway, or are divided by the threads that have streams.

## Method

Whole clusters on the 8-core virtual machines were too noisy: the first pair had 63 and 58 µs, at a p99 of 180 ms. So one gateway's
delivery threads and HTTP server ran alone, on a mock feed that replays recorded `shift-change` events every 3 ms. Raw readers in the same process took a
third of the consumers and sent no acknowledgments. They cause half as many writes as `bench` does. Latency runs from the commit to the read. Samples last 4-5 s, with ZGC and the JVM's default inlining.
Steal time was 0-1.3 cores, so compare only within a row. The runs were not checked, and the harness is not in the repository.

## Result

| One gateway; 25,000 events/s and two threads unless stated | Cores before | After | p50; p99 before, ms | After |
| --- | --- | --- | --- | --- |
| Eight threads | 0.56 | 0.20 | 0.5; 1.1 | 0.5; 1.0 |
| Two threads | 0.21, 0.27 | 0.19, 0.20 | 0.4-0.5; 0.7-0.9 | 0.5; 1.0 |
| TLS | 0.50 | 0.34 | | |
| 2,433 streams | 0.59 | 0.54 | 2.8; 5.9 | 1.0; 3.5 |
| 100 unfiltered streams | 0.72 | 0.73 | 3.8; 6.2 | 1.1; 3.3 |
| 200,000 events/s | 1.48 | 1.23 | 3.1; 8.0 | 2.8; 9.0 |
| The same, compressed, with three threads | 2.8 | 2.4 | | |
| The same, plain, while one stream catches up | 2.9 | 2.7 | 4.0; 17 | 8.0; 24 |

That stream read 614,000 events/s instead of 439,000.

| Change | Its own gain |
| --- | --- |
| One thread | Nearly all of the first row: a further thread costs 0.05 cores. |
| Direct writes | **Not separable from noise** without TLS. They are what lets workers write. 200 bytes less allocation an event. |
| Reused field indexes and no lists in the renderer | 2.3 to 1.8 µs an event, alone in a loop; 350 bytes |
| Strings, numbers and times a word at a time; ids decoded only for lineage filters | 1.8 to 1.7 µs, **far less than expected**; 200 bytes |

The JSON of 596,002 recorded events has the same checksum as before.

## Reconnect storms

One thread made a storm slower. 150 streams connect over about 0.2 s, 10,000 events behind, beside 100 live ones; then 150 more. The times are
in seconds until all are live, with the shipped inlining limits and up to eight threads.

| | First storm | Second | Cores |
| --- | --- | --- | --- |
| Before | 0.92, 0.67 | 0.46, 0.37 | 3.4-4.3 |
| One thread, which flushes before it checks writability | 5.2, 1.9 | 2.4, 0.78 | 1.0-1.2 |
| The readers' writes flushed together | 3.0, 1.4 | 1.7, 1.0 | 1.1-1.2 |
| **New connections also avoid a thread with many readers** | 1.5, 0.59 | 0.55, 0.36 | 1.5-2.2 |

The streams stay on those threads afterwards.

## What remains

In a whole cluster at half scale, `send` is 46% of the delivery threads, rendering 14%, polling and reading sockets 9%, matching 8% and framing 4%.
Outside `send`, no method has over 3% of its own. Only fewer writes would gain much, and they follow the number of commits. A gateway still
allocates 1.4 KB an event here, of which the JSON is 0.65.

## Thousands of readers

With `steady` and 7,000 agent streams that acknowledge every millisecond, the streams fell behind during a cold start on 8 cores, and did not
recover under load. The p99 passed 30 s both before and after the changes above, so the first guess, the removed write budget, was wrong. Catch-up's
cost grew with its readers: each scanned every event's signature (23% of the delivery threads), and each loaded page made all waiting readers
request their pages again (14%).

A reader now skips a page whose summary has none of its values, readers at one position request their pages once, and the pages that load in
one cycle wake the waiting readers once. The three were measured only together. On two machines, one run each, the streams recovered within about 5 s of the end of
the fill, and the p99 was then 47 and 48 ms. The first minute's p99 is still 7-13 s.

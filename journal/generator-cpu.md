# The load generator's CPU

## Problem

The generator shares 8 cores with the cluster, and its own delays count as the cluster's latency. It used 1.2 cores at
`shift-change --scale 0.2`. The goal was 1.3 cores at full scale. **That goal was missed.**

All runs below are `shift-change` for 20 s after 50 s of fill and warm-up, on an otherwise idle 8-core AMD EPYC virtual machine.

## The collector

With 3 switch nodes and 3 gateways at scale 0.2, alternately:

| JVM options | Generator cores | Scheduling delay p99, ms | Measured p99, ms |
| --- | --- | --- | --- |
| ZGC | 1.24, 1.18, 1.18 | 31, 39, 45 | 117, 123, 167 |
| **Shenandoah, huge pages, compact headers, a larger heap, no Netty leak detection** | 1.00, 1.03, 0.98 | 7.0, 4.9, 9.0 | 88, 65, 114 |

ZGC was the first guess, for its short pauses. Its heap is shared memory, for which this kernel, like most, has transparent
huge pages off, and it has no compressed pointers. The profile is led by hash map lookups among 40,000 calls, so both
probably matter; the options were not measured one by one. G1 paused for 30 to 130 ms during the fill, and was not tried further.

## The code

With 1 switch node and 1 gateway at scale 0.4 (10,000 events/s), one run each, in cores:

| Step | Consumers | Actions | Checker | Collector | Process |
| --- | --- | --- | --- | --- | --- |
| Generational Shenandoah | 0.83 | 0.67 | 0.23 | 0.17 | 1.99 |
| The changes below | 0.80 | 0.50 | 0.24 | 0.19 | 1.78 |
| **Single-generation Shenandoah** | 0.80 | 0.45 | 0.21 | 0.16 | 1.74 |

| Change | Gain |
| --- | --- |
| One action thread for each 15,000 events/s, here one instead of two; activity weights in an array | 0.17 cores together |
| The thread that counts live calls parses only `call.*` events, and keeps owners by shard | Within the noise here. In the profiles it fell from about 5 to 2.4 µs an event, on the one thread that sees them all. |
| Times parsed without `DateTimeFormatter` | It was 5% of the checker's profile; no gain shows in the total |
| A lock-free queue into the checker; commands and two partitions of the legs as separate stages | None at this rate. The slowest ordered stage fell from 27% to 14% of the checker's time. |

## What remains

The cost follows wake-ups, not events. A third of the consumers' time is the `recv` call itself, and the gateways' write rate
decides how many there are: while catching up in large reads, the same code took 288,000 deliveries/s on 0.72 cores, against
150,000 on 0.80 when live. An action costs 50 µs, spread thinly, in cycles of four or five actions. Longer cycles would
amortize that, but their delay would be reported as the cluster's latency, so they stay at 0.5 ms.

The slowest checker stage takes about 3.4 µs an event, which would allow 290,000 events/s. That is computed: no run has come
near it. Beyond one machine, `--partitions` divides the actions and the deliveries, but each process still checks every event.

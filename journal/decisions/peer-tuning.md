# Tuning the peers

## Problem

The performance goals are relative to Kafka and NATS, so a badly tuned peer would make them meaningless. An earlier
harness gave synced Kafka a p99 of 28-32 ms, but with 300-byte events padded by one repeated letter. `shift-change`
events average 575 bytes and each is delivered 15 times, so the tuning started again with that load. The method is in
[the manual](../../docs/contributors/peer-benchmark.md), and every name below is defined in `tools/comparison/tuning-candidates.yaml`
or `tools/comparison/tunings.yaml`.

## First pass: one run of each candidate

A quiet 32-core AMD EPYC VM ran four candidates at a time, each on its own 8 cores but **all on one disk**. Each run had
25 s of warm-up and 12 s of measurement, at 25,000 events/s unless noted. No run had a repeat or a reordering.

```sh
taskset -c 0-7 scripts/compare-peers --tunings tools/comparison/tuning-candidates.yaml --systems NAME --rounds 1 --warm-up 25 --duration 12
```

### Kafka 4.4.0, synced

| Candidate | Change | p50 ms | p99 ms | Server cores | Client cores | RSS MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `s-p1-l0` | 1 partition, linger 0 ms | 47.5 | 71.5 | 1.21 | 1.03 | 1,933 |
| `s-p1-l2` | | 49.9 | 101 | 1.31 | 0.98 | 2,123 |
| `s-p1-l5` * | | 97.5 | 736 | 1.23 | 1.05 | 1,891 |
| `s-p1-l10` | | 18.4 | 65.2 | 1.14 | 1.19 | 2,017 |
| `s-p1-l20` | | 22.4 | 84.5 | 0.82 | 0.78 | 2,067 |
| `s-p3-l5` | 3 partitions | 66.1 | 94.1 | 2.55 | 1.49 | 2,125 |
| `s-p3-l10` | | 63.4 | 92.0 | 2.59 | 1.46 | 2,248 |
| `s-p3-l20` * | The earlier harness's best | 29.9 | 102 | 2.01 | 1.06 | 1,732 |
| `s-p12-l10` | 12 partitions | 146 | 184 | 2.17 | 1.50 | 2,698 |
| `s-p1-l5-lz4` | LZ4 | 45.4 | 69.5 | 1.16 | 1.78 | 1,851 |
| `s-p1-l5-zstd` | Zstandard | 50.5 | 137 | 1.07 | 3.10 | 1,796 |
| `s-p1-l5-zgc` | ZGC, 2 GiB | 43.1 | 76.9 | 1.21 | 0.92 | 6,734 |
| `s-p1-l5-parallel` | Parallel GC, 2 GiB | 36.4 | 94.1 | 1.20 | 0.99 | 6,697 |
| `s-p1-l5-heap` | G1, 4 GiB | 41.1 | 64.5 | 1.13 | 0.98 | 13,115 |
| `s-p1-l5-threads` | 2 I/O and 2 network threads | 41.4 | 116 | 1.21 | 1.01 | 2,287 |
| `s-p1-l5-network` | 8 network threads | 37.5 | 74.2 | 1.32 | 1.04 | 2,061 |
| `s-p1-l5-pause` | 5 ms between polls | 43.0 | 105 | 1.21 | 1.04 | 2,072 |
| `s-p1-l5-fetch` | Fetch 128 KiB or wait 10 ms | 37.6 | 79.0 | 1.12 | 0.88 | 2,072 |
| `s-p1-l5-inflight` | 1 request in flight | 12.5 | 65.0 | 1.13 | 0.96 | 2,056 |
| `s-p1-l0-inflight` | | 18.9 | 36.0 | 1.12 | 0.95 | 2,210 |
| `s-p3-l1-inflight` | | 19.8 | 120 | 2.67 | 1.67 | 2,214 |

\* Among the first four runs on the new VM. All three Kafka runs of those were worse than their neighbors.

### Kafka 4.4.0, unsynced

| Candidate | p50 ms | p99 ms | Server cores | Client cores | RSS MiB |
| --- | --- | --- | --- | --- | --- |
| `u-p1-l0` | 14.9 | 31.0 | 2.39 | 1.87 | 2,304 |
| `u-p1-l1` | 7.5 | 19.5 | 2.23 | 2.23 | 2,306 |
| `u-p1-l2` * | 28.6 | 131 | 2.17 | 1.49 | 1,958 |
| `u-p1-l5` | 5.9 | 16.8 | 1.59 | 1.17 | 2,168 |
| `u-p1-l10` | 9.3 | 17.3 | 0.89 | 0.91 | 1,969 |
| `u-p3-l5` | 5.9 | 13.8 | 2.95 | 2.07 | 2,599 |

### NATS 2.9.10, unsynced

This is Debian 12's release, which is old and cannot sync. The conda-forge index in reach had no `nats-server`, so no
newer or synced NATS has been measured. All candidates keep cursors in memory and set `GOGC=400`.

| Candidate | Change | Offered events/s | Delivered | p50 ms | p99 ms | Server cores | Client cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `n-p3-r3` | 3 streams, replicated cursors | 10,000 | All | 7.2 | 60.6 | 5.57 | 1.97 |
| `n-p3-r1` | Unreplicated cursors | 25,000 | 14,308/s | inf | inf | 4.74 | 2.99 |
| `n-p1-r1` | 1 stream | 25,000 | 13,633/s | inf | inf | 5.25 | 2.22 |
| `n-p3-r1-noack` | No acknowledgments | 25,000 | All | 26.7 | 210 | 4.81 | 2.84 |

### High rates

These three overlapped on the one disk, so they are poor evidence of a limit.

| Candidate | Offered events/s | p99 ms | Server cores | Client cores |
| --- | --- | --- | --- | --- |
| `s-p3-l20` | 150,000 | 6,312 | 2.72 | 3.19 |
| `s-p1-l5-lz4` | 150,000 | inf (70,952/s delivered) | 1.08 | 3.63 |
| `u-p3-l5` | 200,000 | 6,689 | 3.58 | 4.24 |

### Failover

With 10 s of warm-up and 5 s of measurement.

| Tuning | Timeouts | Events/s | Stall after `SIGKILL` | After `SIGSTOP` |
| --- | --- | --- | --- | --- |
| `s-failover-1000`, but with 3 partitions and 5 requests in flight | Session 1 s, requests 0.5 s | 5,000 | 2,009 ms | 1,233 ms |
| `nats-unsynced-failover` | Pulls and publishes 1 s; the 4-9 s election timeout is not configurable | 2,500 | 9,241 ms | 9,380 ms |

## Second pass: one request in flight

The same method on a new VM, whose memory was touched first. Its disk wrote 1.7 GB/s synced. Rows marked "alone" had the
whole machine idle apart from their 8 cores.

| Candidate | Change | p50 ms | p99 ms | Server cores | Client cores | RSS MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `s-p1-l0-inflight`, alone | | 7.2 | 19.9 | 1.43 | 0.93 | 2,322 |
| `s-p1-l0-inflight` | | 9.3 | 52.6 | 1.22 | 0.91 | 2,308 |
| `s-p1-l0-inflight-zgc` | ZGC, 2 GiB | 9.8 | 55.1 | 1.13 | 0.94 | 6,737 |
| `s-p1-l0-preallocate` | Preallocated 2 GiB segments, sparse index | 8.6 | 20.9 | 1.31 | 0.96 | 2,238 |
| `s-p1-l0-producers` | 3 producers | 13.3 | 62.5 | 1.63 | 1.29 | 2,395 |
| `s-p1-l10-inflight` | | 13.2 | 26.0 | 0.94 | 0.85 | 2,195 |
| The same with linger 20 ms | | 20.1 | 50.5 | 0.67 | 0.77 | 2,101 |
| `u-p1-l0-inflight` | Unsynced | 2.7 | 9.7 | 1.97 | 2.01 | 2,479 |
| `u-p1-l2-inflight` | Unsynced | 2.8 | 8.1 | 1.53 | 1.68 | 2,381 |
| `s-rate-plain`, alone | 150,000 events/s; 3 partitions, 8 MB batches | 16.7 | 440 | 2.66 | 2.65 | 3,936 |
| `s-rate-lz4`, alone | The same with LZ4 | 15.1 | 39.5 | 2.25 | 2.82 | 3,684 |

| Synced, 1 partition, 5,000 events/s | Session and request timeouts | Stall after `SIGKILL` | After `SIGSTOP` |
| --- | --- | --- | --- |
| `kafka-synced` | Kafka's defaults: 9 s, 30 s | 8,782 ms | 34,046 ms |
| `s-failover-1000` | 1 s, 500 ms | 1,881 ms | 1,328 ms |
| `kafka-synced-failover` | 500 ms, 250 ms | 960 ms | 741 ms |

## Findings

- **Requests in flight matter most.** The guess was that pipelining would hide the sync. But a broker handles one
  request of a connection at a time, so with the default of 5 an event queues behind four synced round trips. With 1,
  the p50 fell from about 41 ms to 12.5 ms. The earlier harness found `linger.ms` 20 best probably because it kept that
  queue empty.
- **One partition is faster than three, on half the CPU.** Kafka's cost is per batch and per fetch, not per event. One
  partition also gives a total order, as callswitch does.
- Collectors, heap size, thread counts and fetch settings changed nothing beyond the noise. At 25,000 events/s,
  compression saved no latency and cost the clients 0.8 to 2.1 cores. At 150,000, LZ4 cut the p99 from 440 to 40 ms.
- A 12 s p99 is noisy: candidates with equal p50 range from 64 to 116 ms. Sharing the disk took one
  tuning from 20 to 53 ms. Rank by p50 and CPU first, and take final figures only from runs that are alone.
- Several producers were expected to overlap their syncs. They were slower and used more CPU.
- **Kafka's stall is mostly its timeouts.** Tuning them shortened it 9 to 46 times, so a comparison with the defaults
  alone would mislead. The failover mode reports both.

## Decision

| Default | Candidate | Reason |
| --- | --- | --- |
| `kafka-synced` | `s-p1-l0-inflight` | The lowest synced p50 and p99 |
| `kafka-synced-low-cpu` | `s-p1-l10-inflight` | The lowest synced p99 under one core |
| `kafka-unsynced` | `u-p1-l2-inflight` | The lowest p99 |
| `kafka-unsynced-low-cpu` | `u-p1-l10` | The lowest p99 under one core |
| `kafka-synced-high-rate` | `s-rate-lz4` | The only one that sustained 150,000 events/s |
| `kafka-unsynced-high-rate` | The same, unsynced | By analogy; not measured |
| `nats-unsynced` | `n-p3-r3` | Replicated, acknowledged cursors, as the other systems have |
| `nats-unacknowledged` | `n-p3-r1-noack` | The only one that delivered 25,000 events/s |

## Not established

- Every figure is one short run. `s-p1-l0-preallocate` matched the best p99 while sharing the disk, and may win alone.
- On 32 cores, Kafka held 400,000 events/s and not 500,000. Its clients were the limit, so its brokers may carry more.
- Whether a 500 ms session fences healthy brokers in a long run at the peak, and whether shorter ones still help.
- The peers' events imitate callswitch's, but their compression ratios were not compared. That affects the LZ4 rows.
- NATS had four candidates. Push consumers and more than three streams were not tried.

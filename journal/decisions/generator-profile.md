# A second attempt to make the generator cheap

## Problem

The peak and its generator must fit on 8 cores, so the goal was 1.5 cores at 25,000 events/s. **It was missed: the generator takes 2.6.**
[The first attempt](generator-cpu.md) has the earlier changes.

## Profile

At full scale with 1 switch node and 1 gateway on 8 cores, after the checker's changes below. Figures are percent of the process.

| Threads | Share | Largest parts |
| --- | --- | --- |
| Actions | 33 | Socket writes 4.3, hash map lookups 2.5, the timers' heap 2.3, JSON output 2.1 |
| Consumers | 37 | `recv` 9.4, recording in the checker 4.6, splitting server-sent events 4.2 |
| Checker | 18 | Parsing 5.3, hash map lookups 4.3 |
| Collector | 9 | |

Only `recv` exceeds 5% by itself. Halving the total would probably take consumers and a command path that bypass the SDK, and the benchmark
would then no longer test the SDK's failover and acknowledgments.

## Attempts

| Change | Result | Kept |
| --- | --- | --- |
| The checker parses by tokens, and queues waiting deliveries as numbers | Checker threads 0.55 cores (one run), then 0.44-0.49 (four), at full scale. The two were not timed apart. | Yes |
| One reused 64 KiB receive buffer per SDK thread (`646de0b`) | Consumers 0.50, 0.51, 0.52 cores with it; 0.51, 0.52, 0.50 without | No |
| No accessibility checks in Netty's buffers | Consumers 0.50, 0.47, 0.50 | No |
| Single-generation Shenandoah | 2.55 cores against 2.60 and 2.66, in one run at full scale | No |
| Consumer cycles of 0.1 ms instead of 0.5 | The p50 after the gateway's write is unchanged in the two pairs without steal time. Before the adaptive round it was 0.2 ms lower. | No |
| Action cycles of 0.25 ms instead of 0.5 | Scheduling delay p50 0.11 ms instead of 0.29, for 0.05 cores. But the p99 was 22, 18, 34 ms against 17, 15, 24. | No |
| One action thread instead of two, at full scale on 3+3 | 2.63, 2.34 cores against 2.67, 2.60, but a scheduling delay p99 of 824, 35 ms against 31, 18 | No |

Rows that name no scale are alternating runs of 12 s at scale 0.4, with 1 switch node and 1 gateway.

## Latency that the clients add

The SDK flushes commands at the end of the cycle that wrote them, as does the trunk, and the benchmark's handlers run on the reading thread.
No timer or hand-off was found besides the two cycle intervals above. On a machine with idle cores, the scheduling delay is 0.3 ms at p50 and
1.0-1.8 ms at p99. With 3+3 nodes at full scale, 8 cores are still saturated: the servers took 4.5-4.8, and the p99 was 170 and 131 ms.

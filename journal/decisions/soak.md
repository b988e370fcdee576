# Soak test

**Problem.** Memory, disk, file descriptors and latency must level off under faults, and no other workload runs long enough to show it.

**Result.** They levelled off in an hour at full scale. The exception is quarantined data, which a node never deletes.

## One hour at full scale

`scripts/soak` on `ea3373d`: 40,000 calls, 5,000 events/s and 300 consumers on one 8-core machine, with the retention below. It had 128 faults,
and checked 18.6 million events and 278 million deliveries, with no violation, error or unfinished action. The p99 with faults was 40 ms, and
the longest stall 0.73 s.

| Figure | Node | Median of each 10 minutes | Highest sample |
| --- | --- | --- | --- |
| RSS, MiB | `switch-1` | 580, 550, 632, 578, 564, 553 | 768 |
| | `gateway-1` | 689, 737, 744, 726, 728, 720 | 760 |
| Heap, MiB | `switch-1` | 172, 180, 178, 192, 186, 178 | 428 |
| | `gateway-1` | 267, 284, 286, 253, 288, 321 | 478 |
| Direct memory, MiB | `switch-1` | 18 throughout | 18 |
| | `gateway-1` | 30, 38, 39, 39, 39, 39 | 39 |
| Disk, MiB | `switch-1` | 214, 218, 222, 216, 216, 218 | 248 |
| | `gateway-1` | 136, 144, 146, 146, 145, 145 | 214 |
| | `switch-2`, rolled back in every round | 388, 629, 1,190, 1,415, 1,828, 2,244 | 2,520, of which 2,279 in quarantine |
| File descriptors | `switch-1` | 93 throughout | 95 |
| | `gateway-1` | 254, 242, 226, 243, 235, 235 | 314 |
| Each second's p50, ms | | 6.9, 6.7, 8.5, 7.3, 6.3, 7.2 | |
| Each second's p99, ms | | 19, 18, 23, 20, 17, 19 | |

Heap use includes garbage, so the lowest samples show a leak better: 130, 132, 138, 148, 138 and 146 MiB on `switch-1`, and 102, 92, 90, 90, 98 and 106
on `gateway-1`. They do not exclude a leak of about 15 MiB an hour.

## Half an hour on `cb11d30`

The same load with 63 faults had 9.5 million events, no violation, a p99 of 64 ms and a longest stall of 1.2 s. The slowest recovery of a node took 12.6 s.
The median RSS of each 6 minutes was 750, 569, 669, 618 and 620 MiB on `switch-1`, and 688, 748, 801, 863 and 796 on `gateway-1`. Their disk use and
file descriptors were level.

## Two earlier, shorter runs

`scripts/soak --scale 0.4`: 16,000 calls, 2,000 events/s and 300 consumers, with six nodes and the generator on one 8-core machine.
Events are kept for 60 s or up to 128 MiB, outcomes for 150 s and creation ids for 180 s. Direct memory is the JVM's native memory
category `Other`. Heap use includes garbage. Links pass through the generator's relays, so the latency is not a benchmark.

A restart hides a leak, so `switch-1` and `gateway-1` are only paused and isolated.

| Run | Server code | Measured | Faults | Events checked | Deliveries checked | Violations, errors | p99 with faults | Longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8dc47ff | 1,697 s | 61 | 3,578,764 | 53,421,160 | 0, 0 | 173 ms | 3.5 s |
| 2 | 24a04a0 | 1,095 s | 40 | 2,370,023 | 35,367,440 | 0, 0 | 82 ms | 2.8 s |

The longest stalls were isolations of a gateway for 3 s.

Run 1 had a flaw. A fault closed the stream of the consumer that never acknowledges after about 5 minutes, and neither it nor the one
that never reads reconnected; only their subscriptions remained. The script now reconnects both, and run 2 used it.

## Medians for each 5 minutes

| Figure | Node | Run 1 | Run 2 | Levels off |
| --- | --- | --- | --- | --- |
| RSS, MiB | `switch-1` | 455, 361, 369, 437, 453, 449 | 433, 423, 352, 436 | Yes, between 300 and 650 |
| | `gateway-1` | 530, 601, 474, 519, 513, 491 | 516, 527, 513, 526 | Yes, with peaks |
| Heap, MiB | `switch-1` | 111, 117, 125, 112, 116, 118 | 122, 123, 126, 110 | Yes |
| | `gateway-1` | 167, 191, 172, 194, 178, 192 | 174, 197, 186, 190 | Yes, with peaks |
| Direct memory, MiB | `switch-1` | 16 throughout | 10 throughout | Yes |
| | `gateway-1` | 30, 30, 30, 30, 31, 31 | 17, 18, 18, 18 | Nearly: 0.3 MiB more after minute 5 of run 1 |
| Disk, MiB | `switch-1` | 170, 180, 177, 181, 181, 181 | 162, 181, 181, 181 | Yes, at most 237 |
| | `gateway-1` | 117, 123, 121, 123, 122, 121 | 121, 113, 141, 129 | Yes, at most 205 |
| | `switch-2` | 212, 349, 500, 647, 704, 1,011 | 170, 449, 509, 652 | **No** |
| File descriptors | `switch-1` | 84, 84, 85, 85, 85, 85 | 85 throughout | Yes |
| | `gateway-1` | 278, 263, 314, 324, 231, 251 | 258, 228, 251, 248 | Yes, at most 363 |
| Each second's p50, ms | | 10, 10, 10, 8, 9, 12 | 9, 9, 8, 9 | Yes |
| Each second's p99, ms | | 23, 22, 23, 14, 19, 29 | 19, 17, 19, 19 | No steady trend |

The highest samples of either run:

| Node | RSS, MiB | Heap, MiB | Direct memory, MiB | Disk, MiB | File descriptors |
| --- | --- | --- | --- | --- | --- |
| `switch-1` | 654 | 398 | 16 | 237 | 86 |
| `switch-2` | 898 | 504 | 24 | 1,035 | 98 |
| `switch-3` | 1,009 | 698 | 24 | 240 | 99 |
| `gateway-1` | 1,802 | 1,308 | 31 | 205 | 363 |
| `gateway-2` | 772 | 482 | 21 | 192 | 366 |
| `gateway-3` | 1,106 | 418 | 21 | 197 | 344 |

## Exceptions

**Quarantine grows.** `switch-2` is rolled back in every round, and a node never deletes suspect data. At the end of run 1, 830 MiB
of its disk use was in `quarantine`, which the operator has to delete.

**RSS peaks after a fault.** In run 2, `gateway-1` went from 459 to 1,802 MiB when it returned from an isolation, and took three
minutes to fall below 600. Its heap use was back at 158 MiB one sample later, so that was garbage and not a leak. The likely cause,
not confirmed, is that `HeapSizer` allows four seconds of the latest allocation rate, and catching up allocates quickly. Switch
nodes, each with a replica of all 16,000 calls here, stayed above the goal of 256 MiB. [The headroom is now capped](node-jvm.md#heap-growth-was-the-tail).

# The generator's collector at 200,000 events/s

**Problem.** With admission relaxed and large heaps, the cluster carried 200,000 events/s on 32 cores, but the median rose from 80 to 280 ms every 11 s. Each rise was a cycle of the load generator's collector,
generational Shenandoah. The generator then holds 53 million objects, 2.5 GB, and allocates 1.3 GB/s. A call lives for about five cycles, so much of that is still young, and a cycle takes 13-19 CPU seconds.

A cycle did harm in two ways. Its eight threads took the machine's last idle cores from the servers. Its barriers also slowed the checker, whose busiest thread became 75-90% runnable, and a full checker blocks the threads that record for it.

## Options

`./callswitch bench --workload shift-change --scale 8 --duration 12 --set overload_delay=60ms`, one unchecked run each, on one machine. Cells are the range of samples of 3 s, from 10 s after the step to that rate.
In every run, unfiltered streams lagged for a reason in the gateways. They get two thirds of all deliveries, so the median shows whether most of them did.

| Generator | Median, ms | Collector, cores | Other threads, cores | Switch nodes' queueing delay, ms |
| --- | --- | --- | --- | --- |
| Shenandoah without pacing; its workers and the checker in `SCHED_IDLE` | 413-9,977 | 0-3.6 | 6.6-7.2 | 9-106 |
| The same, and the servers' compilers and background threads too | 445-11,345 | 0-3.7 | 6.7-7.1 | 30-102 |
| Shenandoah without pacing, with three threads | 462-9,355 | 1.0-2.8, with no gap between cycles | 8.1-8.4 | 58-144 |
| **G1, with a young generation of 800 MiB and no survivor space** | **96-150** | **0.8-0.9** | 7.7-7.9 | **22-43** |

**Wrong guess:** that a low priority would confine the collector to the idle cores. It did, but the checker in the same class could no longer keep up.

G1 was [rejected before](profile-of-one-machine.md#the-generators-collector) for its pauses. They were 39-50 ms here, twice a second, and they count in the measured latency. That is the smaller error beside a p99 of over 100 ms.
So a process that offers more than four times the peak uses G1. Below that, Shenandoah stays: at 25,000 events/s it rarely runs, and one pause of G1 would exceed the p99.

## The young generation's size

These runs have default nodes, of later builds. Each row is one run.

| Scale | Young generation, MiB | Pauses, ms | Collector, cores | Result |
| --- | --- | --- | --- | --- |
| 7 | 400 | 27-74, median 34 | 0.9-1.0 | A p99 of 127 ms. The generator was 40 ms late at p99. |
| 8 | 400 | 61-90 | 1.8-4.7 | All ten unfiltered streams lag. The host withheld up to a core. |
| 8 | 160 | 25-50 | 2.0-6.6 | The same |
| 8 | 160, with shorter mixed collections | Not logged | 2.3-6.2 | The same |

**No size makes 200,000 events/s hold, and a pause is not harmless**: an unfiltered stream gets 4.7 MB in 35 ms, which is about what its socket holds. Once every unfiltered stream lags, the checker
keeps each command and signal until its event arrives. More then survives each collection, the pauses double, and the old generation fills within a minute.
G1 was not compared with Shenandoah at scale 7 on one build, so its own share of that run's result is not known.
The shipped size is 400 MiB, the only one that has a run at a rate that holds.

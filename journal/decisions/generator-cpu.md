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
seemed to matter; [alone](#each-change-alone), neither does. G1 paused for 30 to 130 ms during the fill, and was not tried further.

## The code

With 1 switch node and 1 gateway at scale 0.4 (10,000 events/s), one run each, in cores:

| Step | Consumers | Actions | Checker | Collector | Process |
| --- | --- | --- | --- | --- | --- |
| Generational Shenandoah | 0.83 | 0.67 | 0.23 | 0.17 | 1.99 |
| The changes below | 0.80 | 0.50 | 0.24 | 0.19 | 1.78 |
| **Single-generation Shenandoah** | 0.80 | 0.45 | 0.21 | 0.16 | 1.74 |

| Change | Gain |
| --- | --- |
| One action thread for each 15,000 events/s, here one instead of two; activity weights in an array | 0.17 cores together; [mostly the thread](#each-change-alone) |
| The thread that counts live calls parses only `call.*` events, and keeps owners by shard | Within the noise here. In the profiles it fell from about 5 to 2.4 µs an event, on the one thread that sees them all. |
| Times parsed without `DateTimeFormatter` | It was 5% of the checker's profile; no gain shows in the total |
| A lock-free queue into the checker; commands and two partitions of the legs as separate stages | None at this rate. The slowest ordered stage fell from 27% to 14% of the checker's time. |

## What remains

The cost follows wake-ups, not events. A third of the consumers' time is the `recv` call itself, and the gateways' write rate
decides how many there are: while catching up in large reads, the same code took 288,000 deliveries/s on 0.72 cores, against
150,000 on 0.80 when live. An action costs 50 µs, spread thinly, in cycles of four or five actions. Longer cycles would
amortize that, but their delay would be reported as the cluster's latency, so they stay at 0.5 ms.

## Page faults

The heap started at half of its limit and untouched, so for the first minute every allocation touched a new page. In the profiles
that looked like slow array allocation. Five generators with 4 cores each ran `shift-change` against 24 switch nodes:

| Heap | Page faults/s of one generator | Scheduling delay p99, ms | Cores of all five |
| --- | --- | --- | --- |
| Growing | 9,000 | 12.5 | 6.2 |
| **Fixed, and touched at the start** (both runs with TLS) | 1-47 | 7.8, 6.3 | 5.6, 5.5 |

At 75,000 events/s the fixed heap of 2.4 GiB then cost 0.3-0.6 cores in collections, each of which marks every live call. With the
generational mode, 4.8 GiB and 150,000 events/s, it was 0.1-0.4. The generational mode is now the default. The two differences were
[separated](#each-change-alone) only at 5,000 events/s, where neither gains anything.

## Several generators

Every partition applied every rule to every event, at 20 µs an event, or five cores each at 250,000 events/s.

| Division of the rules about calls | Drawback |
| --- | --- |
| By a hash of the call id | A join needs the state of both sources |
| By the partition that recorded the creating command | A set of call ids, kept in order ahead of the parallel parsing; nobody checks a call that nobody created |
| **By an `interaction_id` that names the partition** | The generator chooses these ids instead of the server |

An event is skipped only if its id names another partition, so none goes unchecked. Filters, request ids and the uniqueness of call
ids need every event, but only the fields before `data`. The checker of one of five partitions fell from 0.52 to 0.35 cores at 25,000
events/s. One of ten used 0.8-1.6 cores at 150,000, which is 5-10 µs an event.

The consumer from which the feed is counted now has its own thread, and copies nothing. It takes 1.8-3.5 µs an event, and is the
generator's only work that more threads or partitions cannot divide, apart from the checker's ordered stages.

**Unverified records.** Nearly every partitioned run left some, from 3 to 1,618. The first guess was a window that was too small.
In fact a partition stopped all its consumers together while the others still hung up calls, so a filtered consumer got events that the
unfiltered one never read. The unfiltered one now stops last, and no run since has left any.

## Each change alone

These [ablations](ablations.md) ran `shift-change` at scale 0.2, each generator on 4 cores with its own switch node and gateway. Samples last 19 s,
from about 25 s after the first call. Cells are percent of a core, without the compiler's threads. Each group of rows ran at the same time. The runs
marked \* had the machine's last four cores, which in the second and third runs were slower for every variant.

| Variant | Process | Consumers | Actions | Collector |
| --- | --- | --- | --- | --- |
| Unchanged | 78, 80, 72 | 30, 39, 35 | 25, 25, 23 | 12, 8, 7 |
| ZGC | 71, 85\*, 71 | 30, 44, 37 | 26, 28, 23 | 5, 2, 3 |
| No huge pages | 77, 81, 77 | 30, 39, 37 | 26, 26, 25 | 11, 7, 8 |
| No compact headers | 78, 76, 80\* | 30, 37, 40 | 25, 24, 26 | 13, 7, 5 |
| Netty's leak detection | 83\*, 82, 76 | 34, 41, 39 | 26, 25, 23 | 12, 7, 7 |
| Unchanged | 78, 78, 76 | 29, 38, 37 | 25, 24, 23 | 13, 8, 7 |
| One generation | 74, 84\*, 74 | 30, 44, 38 | 25, 27, 23 | 8, 6, 6 |
| Half of the heap | 77, 77, 75 | 30, 40, 38 | 25, 24, 24 | 12, 5, 5 |
| Two action threads | 85, 85, 94\* | 30, 37, 42 | 33, 33, 37 | 12, 7, 7 |
| No array of weights | 81\*, 75, 77 | 31, 37, 38 | 26, 23, 24 | 12, 7, 7 |

One action thread saves 0.08-0.13 cores, and disabling leak detection about 0.03. **Shenandoah, huge pages, compact headers, generations and the larger
heap gain nothing at this load.** Every heap here was touched at the start, so [page faults](#page-faults) may explain ZGC's loss in the first table.

Two changes are too small for that table, and were timed directly:

| Change | With, µs | Without, µs | Method |
| --- | --- | --- | --- |
| The array of weights | 1.6-2.2 | 4.1-5.0 | One selection in a workload of 20,000 calls; five samples of one run on a busy 8-core machine, alternating every 500 selections |
| Parsing a time without `DateTimeFormatter` | 0.34, 0.33, 0.23 | 2.2, 2.1, 1.7 | A loop |

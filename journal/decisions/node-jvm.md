# JVM options of a node

**Problem.** A switch node should stay under 256 MiB, pause for a few milliseconds at most and restart quickly.

Every run below shared an 8-core machine with builds (load average about 30), so only CPU time and memory mean much.

## Start

One switch node with 192 shards, until `/healthz` answers, three alternating runs:

| Options | CPU, s | Anonymous RSS, MiB | Decision |
| --- | --- | --- | --- |
| Base | 3.5-4.0 | 109-119 | |
| `-Dio.netty.jfr.enabled=false` | 3.1-4.3 | 99-107 | Adopted |
| `-XX:AOTCache`, trained on one start | 1.5-1.8 | 86-93 | Not adopted: the 47 MiB cache needs a 10 s training run after each build, and fits only one JDK |

## Collector

`shift-change` at scale 0.2 on 3 switch nodes and 3 gateways, one run each. Pauses are those of each node's last 40 s.

| Options | Committed heap, MiB | Pauses | Total pause, s | RSS of all nodes, MiB |
| --- | --- | --- | --- | --- |
| G1, 96 MiB initial heap (192 on gateways), 2 threads | 816-1,852 | 14-33 | 1.0-1.9 | 3,328 |
| Also `G1ExpandByPercentOfAvailable=0` and `MaxTenuringThreshold=1` | 312-516 | 130-213 | 4.0-6.3 | 3,273 |

The guess was that G1's eager expansion caused the RSS, since only about 190 MiB stayed in use after a collection. Limiting it
multiplied the pauses, the run fell behind its load and had 191 elections, and the RSS did not drop. The machine's other load may
explain part of the difference. Neither option was adopted for G1, which [ZGC replaced](#replacing-g1).

About 50 s after the start, the C2 compiler thread still used more CPU than the core thread, on a switch node and on a gateway. A benchmark
with a shorter warm-up therefore measures mostly compilation.

## Replacing G1

On an otherwise idle 8-core machine at scale 0.3, G1's young pauses were 40-140 ms, and each node committed 2-3 GiB. Eight groups of three
switch nodes in one 24-node cluster then ran different options under the same full load. One node of each, about 100 s after
its start, on hosts that differ:

| Options | CPU since start, s | Core thread, % | C2, % | RSS, MiB |
| --- | --- | --- | --- | --- |
| ZGC | 92 | 39 | 10 | 405 |
| **ZGC, less inlining** | 82 | 41 | 3 | 339 |
| ZGC, C1 only | 76 | 52 | 0 | 293 |
| Generational Shenandoah | 125 | 39 | 12 | 404 |
| The same, less inlining | 77 | 34 | 3 | 342 |
| Generational Shenandoah, huge pages | 103 | 33 | 8 | 392 |
| The same, less inlining | 84 | 36 | 3 | 350 |
| Serial with a 4 MiB young generation, huge pages | 82 | 28 | 9 | 382 |

Serial is cheapest, but its full collections would stop a node for about as long as failure detection takes. Shenandoah and ZGC were
close on one machine too (5.6 and 5.2 cores at scale 0.5). ZGC won because every JDK has it and it needs no experimental option.
Less inlining costs about 40% in a hot decoding loop, but nothing visible on the cluster.

Both concurrent collectors use all the heap that they may. A timer that collects every 1.5 s bounded it, but also runs on an idle node.
`HeapSizer` instead sets `SoftMaxHeapSize` to the retained size plus 4 s of allocation. A burst therefore raises a gateway's RSS for
minutes (`soak.md`).

After calls became encoded (`switch-cpu.md`), G1 with a 700 MiB initial heap and huge pages paused only 6-14 ms at scale 0.5. In one run on 8
saturated cores it beat ZGC: 4.2 against 4.5 cores, and a p99 of 137 against 230 ms. At full scale with a fixed 1.5 GiB heap it reached
270 ms, where ZGC reaches 1.9 s.

With 30 nodes on 8 cores, C2 took over half of a switch node's CPU 100 s after the start, and a run with 102 nodes had not begun its load
after two minutes. So a local cluster with more nodes than cores uses C1 only. Those two sizes were not repeated afterwards.

## Heap growth was the tail

Single seconds had delivery stalls of 200-900 ms, with no pause in the collector's log. `shift-change` at scale 0.125 on an 8-core virtual
machine, whose first touch of a page costs about 19 µs. Each cell lists separate runs:

| Heap | p99, ms | Longest latency, ms |
| --- | --- | --- |
| ZGC, growing | 411, 62, 45 | 918, 275, 223 |
| ZGC, 512 MiB touched at the start | 19, 23 | 37, 53 |
| Generational Shenandoah, growing | 25 | 59 |

ZGC commits memory in the allocating thread, up to 32 MiB at once for an array above 256 KiB. So `init` now writes a `jvm.options` with an
initial heap for each role, which is touched at the start. `HeapSizer` had four faults of its own:

| Fault | Evidence | Change | After |
| --- | --- | --- | --- |
| A burst raised the headroom without bound | 9.7 GiB for six nodes at full scale | Cap it at the retained size plus 128 MiB | 4.0 GiB, together with less allocation in the feed; [alone](#each-change-alone) |
| The limit followed every fluctuation, so memory was released and committed again | By the code | Ignore a decrease of less than a third | [Half the collections, but no fewer page faults](#each-change-alone) |
| Garbage in the old generation counted as retained | RSS of 410-546 MiB after 10 minutes, with 82 MB live | Size by major cycles, and start one when half of the headroom is used | 397-417 MiB |
| Proactive major cycles doubled the number of collections | 69 major and 64 minor cycles on a gateway | `-XX:-ZProactive` | [A third of the collector's CPU](#each-change-alone) |

A cycle costs more than its pauses. Afterwards the first call of each compiled method runs a barrier, which was 2-3% of the samples
of a core thread, in bursts.

In the 10-minute run, `MaxTenuringThreshold=2` kept one node about 30 MiB below its neighbor for 9 minutes, and then 110 MiB above it. With
`-Xmx256m` too, a node ended at 352 MiB. About 130 MiB of each figure is not heap. A switch node therefore meets the goal of 256 MiB only in the
first minutes of a peak, before 15 minutes of closed calls have accumulated.

## The collectors again

On the encoded call engine and feed, alternately, at scale 0.3 on 8 cores. G1 had a 64 MiB young generation and huge pages.

| | p50, ms | p99, ms | Server cores | RSS, GiB | Pauses |
| --- | --- | --- | --- | --- | --- |
| ZGC (kept) | 6.8, 16.0, 9.4 | 24, 49, 31 | 4.1, 4.1, 4.4 | 2.7, 2.7, 2.8 | Not logged |
| G1 | 7.9, 8.6, 7.9 | 29, 33, 27 | 4.1, 4.1, 4.3 | 2.4, 2.4, 2.4 | 5-13 ms |

That is a tie. ZGC stays because G1's pauses grow with the load: at full scale they were 7-16 ms about once a second on each of six nodes,
which alone excludes a p99 under 10 ms. Single runs at full scale, two clusters at a time on 32 cores and before the redesign, gave:

| Options | A switch node's core thread, % | Server cores | p99, ms |
| --- | --- | --- | --- |
| ZGC | 83 | 6.9 | 49 |
| Generational Shenandoah, huge pages | 80 | 6.9 | 36 |
| G1, 48 MiB young generation, huge pages | 77 | 6.3 | 80 |
| G1, 16 MiB, huge pages, default inlining | 67 | 6.2 | 33 |
| Serial, 8 MiB, huge pages | 68 | 6.3 | 64 |

The p99 column means little, because the cluster on the upper 16 cores was usually the slower one, whatever its options.

- **Wrong guess:** huge pages and compressed pointers would remove much of the cache misses' cost. Shenandoah has both, and gained 3 points.
- Shenandoah would avoid the growth stalls, but its handling of `SoftMaxHeapSize` has reported bugs (JDK-8358529, JDK-8359868, JDK-8372543), and
  with a timer instead its collector used two to three times the CPU.
- **Wrong guess:** an AOT cache with method profiles, trained on the benchmark itself, would shorten the cold start. The longest latency of the first
  seconds was 1,386 and 1,404 ms with it, and 1,467 without.

## Each change alone

In these [ablations](ablations.md), a process with a switch node's options and `HeapSizer` keeps 80 MB of arrays alive. For 10 minutes it allocates
10-40 MB/s, at a new random rate every 10 s, and then 300 MB/s for 15 s. All twelve processes ran at once on a busy 8-core machine. Cells are three
seeds, and only the last column includes the burst.

| Without | Major cycles | Minor cycles | Collector's CPU, s | Page faults, thousands | Mean RSS, MiB | Highest RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 17, 24, 31 | 167, 184, 249 | 0.9, 0.9, 1.1 | 54, 41, 34 | 282, 267, 256 | 420, 484, 645 |
| Ignoring small decreases | 64, 67, 66 | 369, 366, 370 | 1.8, 1.7, 1.6 | 39, 24, 32 | 256, 249, 248 | 434, 466, 402 |
| `-XX:-ZProactive` | 164, 184, 163 | 86, 126, 63 | 2.8, 3.0, 2.7 | 45, 34, 45 | 275, 250, 290 | 426, 474, 477 |
| The cap on the headroom | 32, 33, 35 | 233, 246, 222 | 1.0, 1.1, 1.1 | 32, 33, 34 | 299, 249, 254 | 1,044, 2,222, 1,141 |

**Wrong guess:** that ignoring small decreases saves page faults. It saves collections instead, for 8-26 MiB of RSS.

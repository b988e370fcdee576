# JVM options of a node

**Problem.** A switch node should stay under 256 MiB, pause for a few milliseconds at most and restart quickly.

Every run below shared an 8-core machine with builds (load average about 30), so only CPU time and memory mean much.

## Start

One switch node with 192 shards, until `/healthz` answers, three alternating runs:

| Options | CPU, s | Anonymous RSS, MiB | Decision |
| --- | --- | --- | --- |
| Base | 3.5-4.0 | 109-119 | |
| `-Dio.netty.jfr.enabled=false` | 3.1-4.3 | 99-107 | Adopted |
| `-XX:AOTCache`, trained on one start | 1.5-1.8 | 86-93 | Not adopted yet: the 47 MiB cache needs a 10 s training run after each build, and fits only one JDK |

## Collector

`shift-change` at scale 0.2 on 3 switch nodes and 3 gateways, one run each. Pauses are those of each node's last 40 s.

| Options | Committed heap, MiB | Pauses | Total pause, s | RSS of all nodes, MiB |
| --- | --- | --- | --- | --- |
| G1, 96 MiB initial heap (192 on gateways), 2 threads | 816-1,852 | 14-33 | 1.0-1.9 | 3,328 |
| Also `G1ExpandByPercentOfAvailable=0` and `MaxTenuringThreshold=1` | 312-516 | 130-213 | 4.0-6.3 | 3,273 |

The guess was that G1's eager expansion caused the RSS, since only about 190 MiB stayed in use after a collection. Limiting it
multiplied the pauses, the run fell behind its load and had 191 elections, and the RSS did not drop. The two options were not
measured separately, and the machine's other load may explain part of the difference.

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
270 ms, where ZGC reaches 1.9 s. The choice deserves another comparison.

With 30 nodes on 8 cores, C2 took over half of a switch node's CPU 100 s after the start, and a run with 102 nodes had not begun its load
after two minutes. So a local cluster with more nodes than cores uses C1 only. Those two sizes were not repeated afterwards.

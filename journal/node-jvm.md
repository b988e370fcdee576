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
| G1, 96 MiB initial heap (192 on gateways), 2 threads (kept) | 816-1,852 | 14-33 | 1.0-1.9 | 3,328 |
| Also `G1ExpandByPercentOfAvailable=0` and `MaxTenuringThreshold=1` | 312-516 | 130-213 | 4.0-6.3 | 3,273 |

The guess was that G1's eager expansion caused the RSS, since only about 190 MiB stayed in use after a collection. Limiting it
multiplied the pauses, the run fell behind its load and had 191 elections, and the RSS did not drop. The two options were not
measured separately, and the machine's other load may explain part of the difference.

About 50 s after the start, the C2 compiler thread still used more CPU than the core thread, on a switch node and on a gateway. A benchmark
with a shorter warm-up therefore measures mostly compilation.

# The JVM under the rebuilt data path

**Problem.** The collector and the compilers count against 3 cores and a p99 of 9 ms, 35 s after a start. An earlier profile,
which left out the compilers' CPU, suggested default inlining, huge pages and G1.

All runs are `shift-change` on 3+3 nodes with the generator, on 8-core virtual machines. They are single runs unless a cell lists several.
Whole clusters differed by 10% from run to run. Giving the three switch nodes of one cluster different options resolved about 2%.

## Whole clusters at scale 0.5

| Options | Server cores | C2, cores | p99, ms | First minute's p99, ms |
| --- | --- | --- | --- | --- |
| Before | 4.9 | 0.61 | 247 | 3,834 |
| `-Xms512m`, like the rows below | 4.8, 5.0 | 0.50, 0.42 | 327, 113 | 1,425, 1,212 |
| Default inlining | 7.0 | 2.97 | 5,743 | 6,717 |
| `CompileThresholdScaling=0.1` | 5.1 | 0.35 | 95 | 2,015 |
| Generational Shenandoah | 5.5 | 1.03 | 9,847 | 14,549 |
| Shenandoah | 7.8 | 0.72 | 16,138 | 25,952 |
| G1, 256 MiB young generation | 4.7 | 0.36 | 83 | 1,020 |

G1 is best on a saturated machine, but it paused each node for 9-45 ms every 3-4 s, which excludes a p99 of 9 ms. ZGC stays.
A lower priority for the compiler threads gained nothing. C1 alone cut the first minute's p99 to 272 ms, for 20% more CPU in the event loops.

## One node against its neighbors

| Option | Switch core thread | C2's total time |
| --- | --- | --- |
| No uncommon traps | +4% | -3% |
| Fewer loop optimizations; no escape analysis; no Netty bounds checks | 0 | 0 to -8% |
| A third of C2's thresholds | -2% | +26% |
| Inlining limits of 120, 1,000 and 9, over 100 s | -5% | +39%, which cancels most of the gain |
| Default inlining, over 100 s | -3% | +166% |
| An AOT cache with profiles, trained on the benchmark | 0 | -2% |
| `UseTransparentHugePages` with `shmem_enabled=advise` | -3.5% | 0 |
| **`MADV_COLLAPSE` on the initial heap**, which needs no kernel setting | -2.5% | 0 |

## A new process

With an AOT cache on all nodes, the first minute's p99 was 594 ms, against 620-1,800 without. That does not pay for a training run per JDK and build.
The private warm-up cluster gave 823 and 1,040 ms against 1,212 and 1,507, and a maximum of 1.6-2.0 s against 4.4-5.0. It stays, and `bench` now runs it.

## Heap growth

`AlwaysPreTouch` also applies to growth. A core thread that needed a new 32 MiB medium page blocked for up to 281 ms and delayed safepoints, which
caused elections. `HeapPages` now touches only the initial heap. Committing such a page without touching it takes 14-22 ms
on memory that the machine has used before. The test of 50,000 calls with 32 KiB each then passed, with a longest latency of 53 ms on such
memory, and of 370 ms on memory that the virtual machine had never touched.
A fixed heap lost by reasoning: the budget for calls is 40% of the heap's limit, so a limit that keeps the RSS under 768 MiB would refuse a small cluster's peak.

With 24 switch nodes, major cycles cost as much as minor ones, because 48 MiB of headroom barely holds one medium page. `HeapSizer` now keeps
128 MiB and half of the retained size, and ignores the allocation rate.

## The stalls

In a CPU profile with a sample every 0.5 ms, at scale 0.6, nearly every burst of over 2.5 ms on an event loop was in
`nmethod_stub_entry_barrier`. Each compiled method runs it once after each phase of a ZGC cycle. In 27 s, a switch node had 26 such bursts
(mean 6 ms, maximum 15), and a gateway's core thread 11. Safepoints were mostly under 0.6 ms. The likely reason for its cost is a serializing
`cpuid` instruction, which a virtual machine traps; that was not confirmed. Only fewer cycles help: less allocation, or a larger heap.

At scale 0.4, `-Xms4g` gave a p99 of 31 and 33 ms against 47 and 45 with 512 MiB, on two machines. So three switch nodes now start with 2 GiB each,
24 with 384 MiB, and feed replicas with 1 GiB. That gives up the RSS goals of 256 MiB and 1 GiB for latency. `up` and tests use a quarter, and `bench` its scale.

## Idle CPU

A minute after its start, an idle node spent 0.8% of a core in ZGC's director, whose wake-ups no option controls, 0.3-0.75% in the compilers, and
1.3-1.9% in its core thread. The goal of 1% in all is out of reach with ZGC.

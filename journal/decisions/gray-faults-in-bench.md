# Gray faults in the benchmark

**Problem.** `bench` must slow real nodes without root, and with no test code on their class path.

| Fault | Mechanism |
| --- | --- |
| `cut`, `slow_link` | TCP relays in the generator |
| `slow_disk` | A preloaded library that delays syncs |
| `limit_cpu` | `SIGSTOP` for a part of every 50 ms |

With a period of 10 ms and 30% of the CPU, a cluster collapsed even at its base load. So `overload` limits its servers by CPU affinity.

A stall is now measured over all live groups, since one group on a healthy gateway hides another's stall. Refusals are counted apart from
latency, since fast refusals would improve the percentiles.

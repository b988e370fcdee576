# Surges on a machine with no idle CPU

**Problem.** `noisy-tenant` had a p99 of 1.1 and 14.8 s, refused the other tenant, and once had 390 elections. `overload` had no margin, and less capacity than 0.3.0. In both, six servers share 4 cores, of which the peak alone takes 3.4.

**Method.** Each shard loop logged its delay and rates every 100 ms, a script read each thread's CPU time every second, and some runs had `-Xlog:deoptimization=debug`. Three clusters ran at once on a 32-core machine.
Each row below is one run with a surge of 17 s unless it says otherwise. Equal runs differ by about 15%, and the cluster on the last cores was usually the fastest.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The first call of a tenant and the first refusals discard compiled code | 440 uncommon traps and 1,000 discarded methods in 3 s, among them `RequestRouter.handleReply` and `HashMap.merge`. The compilers took 1.8 cores, and commits 166 ms. | See [the compilers](#the-compilers) |
| A node took its wait for a CPU for load | It moved its loops to threads, and its rounds to 12 and 24 ms. That added hand-offs and latency, and no CPU. | A node stays on its event loop, at 6 ms, while its own and the idle CPUs are under 1.6. Gateways then use no helper threads. |
| The surge was parsed and forwarded for 0.5 s before the entry nodes refused it | Owners refused 10,000 calls in the first second | With no idle CPU, a queue that no stall explains gets the short timeout at once: 3,000 to 9,000 |
| The *first* tenant with a queue lost its floor | By the code and in the simulation, that can be one that a stall has delayed. Its reservation also covered only 0.5 s of such a stall. | The tenant with the longest queue against its baseline loses its floor, and the others get a burst of 2 s |

The last change was in every run here. On hosts that withheld little CPU time, none refused a call of the other tenant, and no finished run had an election. So the collapse itself was not seen again, and its cause is inferred.

## Threads and rounds

`overload`, before the other changes:

| Threads for the loops; longest round, ms | p99, ms | From 3 s | Lowest; highest events/s |
| --- | --- | --- | --- |
| 4; 24, with a profiler | 189 | 185 | 34,000; 39,000 |
| 4; 24, with a limit that rises at most twofold | 179 | 181 | 42,700; 47,800 |
| 4; 12 | 239 | 227 | 37,100; 43,300 |
| 1; 12 | 227 | 162 | 40,300; 42,100 |
| None; 12 | 190 | 191 | 42,400; 47,200 |
| **None; 6** | **135** | 123 | 38,900; 48,700 |

Long rounds now occur only on machines with idle CPUs. So admission subtracts 1.7 instead of 0.8 times a round's added length, which 200,000 events/s need.

| Signal of a CPU shortage | Why not |
| --- | --- |
| A thread's CPU time against its busy time | About 0.7 in the overload and 0.8 before it |
| Its time in the run queue | It is as high at 200,000 events/s, where threads do help |
| Idle CPUs alone | A node that fills its own machine would leave its threads, and lose most of its capacity |

## The compilers

`noisy-tenant`, with the other changes. The first two columns are of the surge's first second.

| Variant | Compilers, cores | p99, ms | p99 of the run, ms |
| --- | --- | --- | --- |
| The JVM's speculation as it was | 1.3 | 399 | 268 |
| No speculation on untaken branches and types, with a profiler | 1.0 | 351 | 227 |
| The same with no profiler, for 40 s | 1.1 | 384 | 209 |
| Also compilers at nice 10 | 0.8 | 196 | 180 |
| A host that withheld a quarter of its CPU time: a warm-up with tenants and refusals, with speculation | 1.1; 0.8 | 703; 485 | Void |
| The same host: **that warm-up, and no speculation** | 0.6 | 255 | Void |

Without speculation, 440 traps became 47. **It costs CPU time all the time**: about 4% in [an earlier comparison](node-jvm-data-path.md), and up to a tenth of the `core` threads in these runs.
The warm-up alone leaves 200 traps, because its one node forwards and replicates nothing. On that host, one run with speculation refused 1,570 calls of the other tenant.

The lower priority is not shipped. It needs `-XX:ThreadPriorityPolicy=1`, which raises other threads' priorities for root, and a compiler that waits for a CPU can delay a safepoint. On the withholding host it showed no gain.

## Result

[Performance](../../docs/operators/performance.md#overload) has the final runs. `overload` has a p99 of 135 to 161 ms, and `noisy-tenant` 173 to 239 with no refusal of the other tenant. These stand in the way of the rest:

| Miss | What the runs show |
| --- | --- |
| The lowest rate is 0.75 to 0.79 of the highest | The rate wanders between 32,000 and 44,000 events/s with no trend. In the traces, low seconds had a collection, and admission holds the delay by refusing more. |
| The highest rate is 43,000 against 50,600 for 0.3.0, in one run of it | The peak takes 7 to 15% more CPU than in 0.3.0, and the servers leave 0.4 cores idle to hold the delay. A higher `overload_delay` would use some of the p99's margin, and was not tried. |
| The p99 at ten times the capacity | The surge's first two seconds have 260 to 750 ms. The warm-up's gain did not show clearly: the first second had 258, 396 and 545 ms with it, and 384 without. |

Three pairs of `shift-change` with and without speculation differed by less than their machine drifted.

## Wrong guesses

| Guess | Finding |
| --- | --- |
| Refusals cost 20 µs each | At 20,000 a second, parsing all messages was 6% of the `core` threads. The rate is about a tenth lower than in `overload`. |
| A lower target gives margin | With 8 ms instead of 12, the median fell from 54 to 42 ms and the p99 only from 209 to 207, for 7% of the capacity. The first second and the collectors make the p99. |
| The SDKs' retries multiply the surge | The workload's callers give up, and a retry waits for `Retry-After` and for the retry budget. Nothing was changed. |

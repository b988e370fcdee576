# Admission at each owner

[Backpressure and floors](backpressure-and-floors.md) has since changed the refusal of commands, the targets and the floors.

**Problem.** The [earlier admission](admission.md) had seven modes, no limit until the cluster was congested, and reports from every node to every other. On real
processes `overload` had a p99 of 2 to 5 s and delivered 0.26 to 0.44 of its capacity. On 96 nodes, a few slow hosts kept all of them refusing.

**Decision.** Each shard loop limits its own work by its own commit delay, with one rule. [Call ownership](../../docs/contributors/calls.md#overload) has the design.

**Result.** No run of `overload` had an election, and the p99 is under 200 ms in four of five. **Only one of the five holds every limit.** Floods of commands or signals still delay other applications.

## The final runs

`./callswitch bench --workload overload --seed N` on 8677ad13, one at a time on a quiet 32-core machine. None had a violation. The generator was 0.3 ms late at p99, so it is no limit.

| Seed | p99, ms | From 3 s into the surge | Lowest; highest events/s | Their ratio |
| --- | --- | --- | --- | --- |
| 1 | **363** | 130 | 40,100; 54,900 | **0.73** |
| 2 | 138 | 112 | 38,900; 46,800 | 0.83 |
| 3 | 124 | 112 | 36,800; 51,100 | **0.72** |
| 4 | 129 | 120 | 38,500; 50,000 | **0.77** |
| 5 | 138 | 108 | 41,700; 57,700 | **0.72** |

- The rate does not collapse. It is lowest early in the surge, and *rises* by a fifth to a third over the 40 s. Compilation, and the shrinking share of the base load's transfers, are the likely causes; neither was isolated.
- Seed 1 lost two seconds at the start of the surge, with a p99 of 828 and 667 ms.
- The servers used 3.6 of their 4 cores over the whole run.

Three clusters at once on another such machine, each with its own 4 cores, one run each:

| Build | p99, ms | Lowest; highest events/s |
| --- | --- | --- |
| 0.3.0 | 2,061 | 20,300; 46,700. It reached the highest with seconds of delay, and about 38,000 once it had settled. |
| This design | 180 | 32,500; 38,400 |
| The same with `overload_delay: 10ms` | 224 | 30,200; 36,900 |

So by the workload's definition, the capacity is **below** that of 0.3.0 on the same machine.

## What was tried

Each row is one run with a surge of 22 s, three clusters at once. Rows compare only within a letter. C's host withheld 530 s of CPU time in 416 s.

| Machine | Variant | p99; from 3 s, ms | Lowest; highest events/s |
| --- | --- | --- | --- |
| A | A target of 60 ms | 488; 465 | 42,800; 57,100 |
| A | 30 ms | 308; 295 | 40,900; 45,700 |
| A | 30 ms, ten times the capacity | 328; 311 | 42,100; 48,500 |
| A | 15 ms | 192; 196 | 43,000; 52,800 |
| B | 30 ms until the first refusal, and then 15 | 231; 200 | 40,200; 46,100 |
| B | The same at 1.5 times the capacity | 256; 247 | 39,700; 45,300 |
| B | The same at ten times | 360; 232 | 33,900; 41,600 |
| B | A factor that falls half as fast, and rises to 1.3 at most | 479; 217 | 40,200; 46,200 |
| B | 30 and then 21 ms, with rounds fixed at 12 ms | 433; 440 | 38,600; 47,100 |
| C | 15 ms; the floor falls from 45 ms | 308; 299 | 25,500; 33,100 |
| C | The same, with compilers and background threads at nice 10 | 303; 305 | 27,200; 32,000 |
| C | The same as C's first, at ten times | 367; 371 | 25,000; 33,700 |

C's capacity was barely above the base load, and the floor held the delay near 60 ms. So a refusing loop now has a target of 9 ms, and lowers its floor from 22 ms.
That change was not measured alone, and the factors 1.5 and 10 were not run after it.

## Wrong guesses

| Guess | Finding |
| --- | --- |
| A longer queue buys capacity through larger batches | On 4 shared cores, targets of 15 and 60 ms delivered about the same. |
| A thread's busy time shows saturation | It was 60% at the healthy peak and 45-60% in the overload, because rounds grow with the load. Long rounds are the better sign. |
| A lenient target until the first refusal is free | The first two seconds of the surge then made most of the p99. |
| The floor of new calls can be twice the baseline | That was above the capacity. A baseline of 30 s also remembered the workload's fill. |
| A baseline may fall while its limit binds | In a flood, the other application's floor decayed, and its calls were refused for 15 s. |
| Round-robin is enough | Beside four flooding trunks, a steady sender got a sixth of a limit that was near its own rate. Each sender now has a reserved rate. |
| Every conference join can be paced | Small conferences then waited 79 ms in `ConferenceChurnTest`. |
| An attempt that has waited 400 ms shows an overload | After a stall, the queue expired before it was served. That refused light senders after a restart, and probably reordered a pipelined burst. |

## Cold starts

The first version refused 7,000 to 16,000 calls while a new cluster on 10 cores filled. With a target that starts 30 times as high, six such runs refused none; it is now 60 times. On C, which could not carry the fill,
up to 850 had been refused soon after it. A step from `steady` to the peak's rates of new calls refused none, in one run of the first version.

## Floods

One `bench` process ran `shift-change` at scale 0.3 or 0.5. Another, with its own token and four trunks, offered 130,000 commands or signals a second to 30,000 calls for 15 s. The servers had 4 cores.

| Machine | Flood | Elections | The other application's worst second: p50; p99, ms |
| --- | --- | --- | --- |
| A | Signals | 0 | 259; 1,510 |
| A | Commands | 64 | 655; 7,114 |
| B | Signals | 64 | 1,732; 7,041 |
| B | Commands | 0 | 1,024; 15,515 |
| C | Signals | 0 | 376; 5,361 |
| C | Commands | 0 | 1,411; 8,421 |
| C, shard, delivery and background threads at nice 4-5 | Signals; commands | 0; 0 | 1,196; 6,098, and 1,160; 3,745 |

These are misses. The reserved rates, and the trunk's window of signals, came after them and were not measured in a flood. In the first 3 s of a flood of commands, commits took 400 to 800 ms
although only 12,000 actions a second were admitted: the core thread reads and refuses the flood before any limit applies, and the optimizing compilers took 0.7 of the 4 cores. The next step is
a bound on the *time* for which a round reads its clients, shared equally between the sockets.

## Large conferences

Ten conferences of 249 legs filled at once beside `shift-change`, twice, on 12 cores. An unrelated application's p99 was 70 and 78 ms, against 0.6 to 1.4 s on 0.3.0 on another, busy machine.
The last join waited 2.1 s. Ending all ten at once gave 126 and 153 ms, which nothing paces. That was the first version, whose pace started at half of today's.

## Not built

- A preference for old retries, which the earlier admission had. In a lasting overload one caller can lose every attempt.
- The SDK does not take a refused call to another shard.
- Tenants. `ShareKey` can gain one, and `AdmissionQueue` then needs a second level of round-robin.

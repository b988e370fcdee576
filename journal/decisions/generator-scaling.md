# A fourth attempt to make the generator cheap

## Problem

The generator took 53 µs an event, so 400,000 events/s would need 21 of 32 cores. The goal was to make it several times cheaper.
**It was missed: the generator takes 52 µs instead of 54.** No thread is over half busy at 150,000 events/s, and
[generators can divide the feed](divided-checking.md).

## Where the time goes

`shift-change --scale 6` on 32 quiet cores, with six switch nodes of 0.3.0, 48 shards and rounds of 15 ms: 150,000 events/s and 2.26 million deliveries/s, measured for 10 s.
Both generators ran against those servers alternately, three times each, with 0 violations. Threads were sampled for 8 s. Cells are medians in µs an event.

| Threads | 0.3.0 | Now | Busiest thread now | Largest parts, from profiles at 25,000 events/s |
| --- | --- | --- | --- | --- |
| Actions, 6 | 19.8 | 18.9 | 48% | The SDK's commands 40%, the trunk client 25%. No method has over 5%. |
| Consumers, 6 | 14.3 | 13.1 | 40% | `recv` a third. An event has 15 deliveries, and 9 KB. |
| The consumer that counts the feed | 2.1 | 1.7 | 26% | Parsing joins |
| Checker, 10 | 12.1 | 12.2 | 22% | Parsing 27%, legs 23%, calls 21%, commands 16%, filters 12% |
| Collector | 6.7 | 7.3 | | An event allocates about 8 KB, of which no site has over a tenth. |
| Cores in all, each run | 8.06, 8.19, 7.93 | 7.53, 7.80, 7.87 | | |
| The worst group's p99, ms | 53, 56, 51 | 50, 53, 52 | | |

The candidate also had the trunk client and the SDK's consumer of 0.4.0, which do more than those of 0.3.0. So the table does not isolate the changes below, and none was timed by itself on quiet cores.

## Changes

| Change | Evidence |
| --- | --- |
| The checker records the events of one read together, and publishes its head once for 64 inputs. A queued delivery has two words instead of four. | Parsing and handling fell from 8.6 to about 6 µs in profiles on a busy machine. The quiet machine shows 1.2. |
| The feed is counted from a few scanned fields, and not with Jackson. | That thread fell from 32% to 25% busy. The old code parsed every action while the latency rose, which is when it had the least time. |
| Sessions are drawn from buckets by weight, and their variables are an array. | These took 1.9 µs of the old profile. The action threads gained 0.9 in all. |
| The legs' rules have four partitions instead of two. | They are the checker's largest ordered stage. |
| The default thread count follows the event rate, up to half of the cores. | Eight action threads would be saturated at 420,000 events/s. |
| A run is doubtful if one of the generator's threads is over 90% busy. | A late consumer thread adds to the latency, and the scheduling delay does not show it. |

## What failed

- **Prefetching** each slice's calls and legs in a short loop, so that their cache misses overlap. A replay of 1.5 million events with 150,000 calls took 8.4-8.7 µs an event
  with it and 8.6-9.1 without, which is within the noise. It was removed.
- **The guess that contention raised the cost at high rates.** The cost is the same at 25,000 and at 150,000 events/s, before and after the locks were batched.
- Dividing the calls' rules among threads was not built. On one thread, each ordered stage takes at most 1.4 µs an event, so none limits the rate below about 350,000 events/s even at twice that cost.

## What stands in the way

The profile is flat, and two thirds of it are the action and consumer threads, mostly in the SDK, the trunk client and the kernel. Three larger steps remain, and each changes what a run exercises or measures:

| Step | Bound |
| --- | --- |
| Run all stages of the checker on one thread for each action thread's calls | The same rules take 6.3 µs on one thread, and 12 when each stage runs on another core. Sessions that move between sites would need a common checker. |
| A collector that pauses | Up to 7 µs, and its barriers. The pauses would count as the cluster's latency. |
| Send prebuilt commands and signals, without the SDK and the trunk client | Up to 12 µs. Retries and failover would then be untested. |

So one 32-core machine has room for about 250,000 events/s beside servers of 17 cores, by extrapolation. A higher rate needs generators on other machines.

## The baseline of `outsourcer`

One run with 0.3.0's servers on those 32 cores, at scale 0.15 for 32 s: 37,500 events/s, 31,600 calls, 10,953 streams and 299,000 deliveries/s. The p50 was 5.9 ms, the p99 17.7 and the transfers' p99 28.3, with 0 violations.
The servers took 6.3 cores and the generator 3.5. One process's file descriptors allow a scale of about 0.23.

# A third attempt to make the generator cheap

## Problem

At the peak the generator and its checker took 2.3-2.7 cores. With the cluster on the same 8 cores, the p99 was 77 and 140 ms, and the limit is 50.
The goal was one core. **It was missed: the generator takes 1.2-1.8, depending on the machine.** [The second attempt](generator-profile.md) has the earlier profile.

The kernel sets a floor. A C program that only reads 100 loopback sockets in this pattern takes 7-10 µs a read, and the peak has two reads an event.
That is about 0.4 cores. The rest of the profile is cache misses: these machines take 120-250 ns for a dependent load, and a lookup in a
`HashMap` with a string key takes five of them.

## Method

Checked runs of `shift-change` with 3+3 nodes on 8-core virtual machines, measured for 14 s. Their hosts were shared, and one build's CPU varied by up to 40%
between machines and minutes. That is more than most single changes gain, so the table gives shares of a profile where it can.

## Changes

| Change | Its own gain |
| --- | --- |
| The checker's ledgers are keyed by 64-bit hashes, and a leg's signals are a short list instead of a tree. `JsonReader` replaces Jackson for the usual tokens. Deliveries are verified 128 at a time. | Measured together, beside an unchanged action thread: the checker fell from 0.58-0.67 of that thread's CPU to 0.39-0.48. |
| One thread runs all stages on 32 inputs at a time, while it keeps up | Checker 0.31-0.39 cores, then 0.26-0.33 |
| The Java SDK splits WebSocket frames and server-sent events in one reused array | Parsing fell from 27% of the consumers' threads to 21%. |
| `handleInPlace`: handlers read events in that array | Deliveries were 57% of the generator's 430 MB/s of allocation. The consumers' threads did **not** get cheaper. The collector took 0.15-0.24 cores before, and did not run in the 10 s samples afterwards; a longer run still pays for a collection now and then. |
| One action thread instead of two on 8 cores | 0.81 cores, then 0.57 and 0.61 |
| Action cycles of 1.5 ms instead of 0.5, above 2,000 events/s per core | Half the wake-ups, but no CPU gain above the noise, and 0.5 ms more scheduling delay. It is meant for many threads that each write to many nodes. |
| Distant timers wait in buckets | The timers' heap fell from 4.4% of the action threads to about 2%. |
| Each consumer thread reads one gateway | p50 9.4 ms against 12.6 at half scale, and 10.0 against 12.6 at full scale; one pair each, with 3 threads against 4 and 2 |
| Shenandoah's control threads poll every 10 ms | 0.04 cores and 1,200 wake-ups a second |

## Latency that the generator added

The first measured seconds were the slowest of nearly every run, such as 37 and 32 ms before twelve seconds of 10-18. Two things happened only then. The
generator's hot methods took their `isMeasured` branches for the first time, which makes the JVM discard compiled code, and every node served its first scrape. `MeasuredOnly` now
runs the same code throughout, and the first scrape is during the fill. In one run afterwards, on a busier machine, the first two seconds had 33 and 45 ms, and the others 20-51.

With at least 16 cores and a light load, the action and consumer threads' cycles are 0.2 and 0.1 ms instead of 0.5. That change was not measured by itself.

## Attempts that lost

| Attempt | Result |
| --- | --- |
| Batches of 2,048 inputs, with each stage on its own thread | The guess was that larger batches share misses. Instead each stage missed on what the previous one had just made. |
| A consumer thread parks for 0.2 ms after each cycle, so that gateways need not wake it | More wake-ups, and no gain on either side |
| ZGC | Collector 0.23 cores against 0.28, but slower action threads; the same total |
| Reno instead of BBR; delayed TCP acknowledgments (in the C program) | No gain above the noise |

## What remains

| Threads | Cores on a quiet host; a busy one | Largest parts |
| --- | --- | --- |
| Consumers | 0.61; 0.82 | The kernel 45%, of which sending TCP acknowledgments is the largest part; histograms 9%; checksums and the checker's queue 11% |
| Actions | 0.38; 0.53 | Socket writes 11%, JSON 11%, hash maps 13%; the rest is flat |
| Checker | 0.20; 0.28 | Legs 24%, parsing 22%, filters 15%, calls 14% |

One core would take actions that bypass the SDK and the trunk client, and the benchmark would then no longer test their retries and failover.

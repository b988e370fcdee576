# Live fan-out

## Problem

A gateway sends 25,000 events/s to hundreds or thousands of streams. Rendering per consumer, scanning every filter and writing per event would
each cost more than a core.

## Design

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| Who renders JSON | The first delivery loop that needs a page, under the page's lock. A gateway with no stream renders nothing. | The core thread, which would delay the sequencer. A render thread, which adds a hand-off to every event. |
| What is shared | Streams with equal filters form a group. It is matched once and framed once per format and loop, and each socket gets a reference to that buffer. No filter is just one more group. | One slice per event for filtered streams: a slice and an I/O vector should cost more than copying 400 bytes. |
| Filters that follow lineage | One matcher per stream, indexed by the calls that it follows now | Sharing it, since its state depends on the stream's position |
| A full socket | The stream leaves its group, keeps its position and [catches up](catch-up.md). | A queue per consumer |
| Pacing | Each round of writes delays the next by its write count divided by a budget, up to a limit. | A fixed interval, which delays a quiet cluster and is too short for a broadcast |

Writability is checked before a round's write, not after it. Sockets are flushed at the end of a cycle, so after one large round every stream
would look full, and all of them would leave the shared path at the worst moment.

## Measurements

One gateway with two loops and real sockets, on a synthetic feed that emits a batch about every millisecond. Events are about 360 bytes of JSON,
sent as server-sent events. Latency runs from the feed's batch to the client's read, and CPU counts the delivery threads. Samples last 4 s.
**The 8-core machine had a load average of about 30**, so the tails mostly show the operating system's scheduler, and waiting for a core also
batches writes. Repeat these on an idle machine before tuning further.

A third of the shift change (25,000 events/s, 3 unfiltered and 97 filtered streams), alternately:

| Budget | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| 30,000 writes/s | 1.9, 2.3, 1.9 | 9.2, 13.4, 8.7 | 0.38, 0.43, 0.42 |
| None | 0.9, 2.7, 0.4 | 9.2, 395, 6.0 | 0.34, 0.35, 0.47 |

The first guess of 30,000 was wrong. It added more than a millisecond in two of three pairs and saved no CPU that could be told from noise. A
filtered stream gets an event only every 2.3 ms, so a 2 ms round merges few writes. The default became 60,000, which this load should not reach.
It remained as a bound for broadcasts and for a gateway that holds every consumer; the [last section](#the-budget-alone) measures both.

Single runs with the budget at 30,000:

| Load on one gateway | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| The same, plus 2,333 agent streams | 4.8 | 39 | 0.57 |
| 100 unfiltered streams at 5,000 events/s | 2.1 | 7.2 | 0.36 |

On an idle machine, a much lower budget did save CPU, and the default is now 10,000; see [gateway CPU](gateway-cpu.md).

## Rounds that start with a commit

The harness of [rendering](json-rendering.md), with 100 streams at 25,000 events/s and a commit every 2 ms. Latency runs from the commit to an
unfiltered reader. One run each, three at a time.

| Pacing | Threads | Writes/s | Cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| A timer of 5 ms (`7402211`) | 2 | 11,000 | 0.39 | 3.5 | 6.7 |
| The first commit after 9.4 ms | 2 | 7,200 | 0.29 | 5.6 | 11.7 |
| The first commit after 5 ms | 2 | 9,700 | 0.36 | 3.2 | 6.9 |
| The first commit after 3.1 ms | 2 | 11,800 | 0.43 | 2.6 | 5.5 |
| The same | 1 | 12,000 | 0.31 | 2.6 | 4.2 |
| The same, or sooner within 20,000 writes/s | 1 | 13,400 | 0.29 | 2.0 | 3.5 |
| **Within 30,000 writes/s, which here is every commit** | 1 | 16,600 | 0.33 | 0.4 | 1.0 |
| Every commit | 2 | 16,400 | 0.51 | 0.5 | 2.3 |

A timer makes even the newest commit wait, so starting with a commit is better at an equal write rate. Each further millisecond costs about
0.03 core a gateway, and the consumers pay for more reads. A second thread costs 0.1 core.

A first budget of 20,000 was meant to give a write after every commit at this load. It does not: a longer round has more writes, which lengthens
the next one. In a whole cluster at `--scale 0.5`, one run each, the p50 and p99 were 12.3 and 53 ms with it, and 14.5 and 61 ms with 6,000.

## 7,300 streams

`desktops` at full scale on 32 cores had a p99 of 109 ms in one run, and of 18 ms in a second that was made to profile it. The goal is 20. In the
slow run the generator's own delay was 22 ms instead of 1.6, and the cause was not found. In the other, a gateway's delivery threads used 1.0 core,
of which socket writes were 36% and filter matching 21%.

## The budget alone

An [ablation](ablations.md) on one delivery thread with real sockets, and a mock feed that commits every millisecond. Samples last 3 s. Latency runs
from the commit to an unfiltered reader.

| Load | Budget, writes/s | Thousand writes/s | Cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 100 streams, 25,000 events/s | None | 20, 19, 27 | 0.39, 0.40, 0.32 | 2.0, 2.2, 0.3 | 35, 24, 0.6 |
| | 60,000 | 19, 20, 27 | 0.41, 0.41, 0.39 | 2.4, 2.0, 0.3 | 22, 15, 0.7 |
| | **30,000** | 17, 17, 22 | 0.34, 0.36, 0.27 | 2.8, 2.6, 1.2 | 24, 20, 3.0 |
| 300 streams, 25,000 events/s | None | 42, 79, 79 | 0.70, 0.75, 0.69 | 7.7, 0.3, 0.3 | 277, 1.9, 1.9 |
| | 60,000 | 39, 50, 50 | 0.60, 0.61, 0.77 | 4.8, 2.0, 2.3 | 39, 4.0, 4.5 |
| | **30,000** | 34, 50, 50 | 0.58, 0.63, 0.49 | 6.6, 2.2, 2.2 | 29, 8.4, 4.1 |
| 100 unfiltered streams, 5,000 events/s | None | 46, 99, 99 | 0.62, 0.66, 0.78 | 3.4, 0.4, 0.6 | 27, 4.0, 1.7 |
| | 60,000 | 34, 49, 50 | 0.49, 0.35, 0.47 | 2.9, 1.4, 1.3 | 16, 3.3, 1.9 |
| | **30,000** | 21, 25, 25 | 0.33, 0.23, 0.25 | 4.0, 3.0, 2.9 | 20, 5.0, 4.9 |

The default of 30,000 saves 0.3-0.5 cores in a broadcast, for up to 2.6 ms at the median. With 100 mostly filtered streams it saves 0.05 cores,
and 60,000 saves nothing.

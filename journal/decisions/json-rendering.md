# Rendering from encoded events

## Problem

Each gateway decoded every event into objects, and Jackson encoded their strings again. A faster writer alone had
[gained nothing](gateway-cpu.md). Now the fields of the encoded event are indexed once and copied into the JSON, and filters decode only
the ids that they match.

## Method

One process runs a gateway's delivery threads and HTTP server on a mock feed, which replays call-engine events in a batch every 1.5 ms. Raw
readers take a third of the shift change's streams over loopback. Samples last 6 s after 16 s of warm-up, with G1, on an 8-core virtual machine.
Old and new ran at the same time, once each. These runs are not checked for violations, and the harness is not in the repository.

## Result

"After" also wakes a delivery thread once per round instead of once per commit, and has the first step of [catch-up](catch-up.md#encoded-pages).

| Cores of the delivery threads | Before | After |
| --- | --- | --- |
| 100 streams at 25,000 events/s | 0.42 | 0.31 |
| Plus 2,333 agent streams | 0.66 | 0.54 |
| 100 unfiltered streams, 1.37 GB/s | 0.80 | 0.69 |
| Three real gateways with a mock publisher; the renderer alone | 1.14 | 0.97 |

Half of what remains is `send`, at about 13 µs a call. Rendering is 15%, matching 9% and framing 8%.

## 300,000 events/s

Five unfiltered streams on two delivery threads. Each thread compressed every round for itself, which saturated it. Pages of 32 KiB or more
are now rendered and compressed once per gateway, and workers start on them as soon as they are committed.

| | Plain: cores; p99, ms | Compressed |
| --- | --- | --- |
| On the delivery threads | 1.24; 4.3 | 3.1, and all streams fell behind; 103 |
| **Shared pages and workers** | 1.34; 2.0 | 2.2; 4.9 |

## Pages that survived young collections

With 96 switch nodes at 150,000 events/s, gateways grew past 6 GB, and ZGC's minor collections took 2 s. Major collections did free the memory.

The first guess was a promoted node of a linked queue or map that still pointed to newer ones. That was wrong: those classes clear their links, and
the growth remained with no page cache. It was a varying fraction of the pages, which pointed to their lock. A contended `synchronized` block
inflates a monitor, whose weak reference to its object is not cleared by a young collection. With a `ReentrantLock`, the young generation's live
size at 25,000 events/s stayed at 7 MB, where it had grown by up to 25 MB a second.

At 250,000 events/s with 19 streams on three threads, and with workers now rendering for filtered streams too, minor collections fell from
170-200 ms to 16-28, the p99 from 17.5 to 2.4 ms and delivery's CPU from 1.75 to 1.29 cores. One run each.

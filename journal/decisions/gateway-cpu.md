# A gateway's CPU and memory

This describes the first design. [Rendering](json-rendering.md) has the later figures of delivery.

## Problem and method

The target was 0.7 core for three gateways at 25,000 events/s, with a p99 under 14 ms and under 1 GiB each. **Only the memory target was met.**

A whole cluster saturated the 8-core virtual machine at 30% of that rate, so the gateways ran alone. Three real gateway processes, which are also
the sequencers, took call-engine events from a mock publisher: 40,000 calls, about 500 transfers/s and 550 bytes of JSON an event. 300 raw
server-sent event readers had filters like the shift change's, and sent no acknowledgments. Latency runs from an event's creation to its read.
Samples last 10 s, after 38 s of warm-up. These runs were not checked for violations, and the harness is not in the repository. The machine's
speed drifted by perhaps a quarter, so compare only neighboring runs.

## Result

Alternately, with G1, a 700 MiB heap and huge pages. "After" also has the changes made to other modules meanwhile.

| | Cores of the three | p50, ms | p99, ms | RSS of one, MiB |
| --- | --- | --- | --- | --- |
| Before | 3.36, 3.60, 3.63 | 3.2, 3.7, 3.9 | 28, 37, 40 | 793-857 |
| After | 2.88, 2.82, 2.99 | 5.5, 5.6, 6.1 | 18, 21, 29 | 501-639 |

With one unfiltered reader each, the gateways held 80,000 events/s on 2.9 cores, at a p99 of 21 ms. No higher rate was tried. At that rate the
store worker uses 0.38 core a gateway, so it would saturate near 200,000.

## Each change

Single runs, in cores for the three gateways.

| Change | Gain | Cost | Adopted |
| --- | --- | --- | --- |
| A write budget of 8,000/s instead of 60,000 | Delivery threads 1.87 to 1.42 | p50 5.3 to 8.8 ms | As 10,000/s, with rounds of at most 5 ms |
| JSON written directly into a reused array; no second match after an index hit | **None measured**: delivery threads 1.42 to 1.44 | A hand-written writer | The writer (commit `6589d6f`) was replaced by Jackson again |
| Native LZ4; 1 MiB of written events cached instead of 16 | None in the store's total, 0.92 to 0.93 | | Yes |
| One delivery thread instead of two | 1.44 to 1.08 | Half the capacity for a storm or broadcast | No; `threads.delivery_count` |
| Live calls kept encoded | G1: total 3.44 to 2.92, collector 0.55 to 0.13. Generational Shenandoah: 4.04 to 3.34. | See below | Yes |
| Core cycles of 3 ms instead of 0.5 | Core and log sync 1.10 to 0.90 | p50 10 to 18 ms | No |

A live call is now one byte array, with its encoded state and about 2 KiB of events that are applied together. A snapshot decodes only the calls
that a per-call Bloom filter admits. A full snapshot, or a text search, decodes every call. That has not been timed, and must be several times
slower than the figures in [console](console.md); the estimate is 0.5 s for 40,000 calls.

## What remains

| Part | Cores | Mostly |
| --- | --- | --- |
| Delivery threads | 1.2 | 31,000 socket writes/s (0.45), decoding, JSON, matching and framing (about 0.2 each) |
| Core thread | 0.6 | Sequencing (0.2); the rest is wake-ups and replication |
| Store worker | 0.5 | Decoding for the live calls, compression and file writes |
| Log sync | 0.3 | `fdatasync` and its wake-ups |
| Collector | 0.2 | Half of the allocation is delivery's decoding and rendering |

No single cost dominates. The next steps would be rendering JSON straight from the wire format, and keeping live calls on fewer replicas.

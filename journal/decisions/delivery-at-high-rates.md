# Delivery at the peak, and at ten times it

## Problem

Delivery took 40 µs of CPU an event at the peak, and the target was 28. At 250,000 events/s, a stream that fell behind did not recover.

## The peak

**The target was missed.** Delivery takes 37 µs on 32 cores, and 30-41 on 8-core virtual machines, depending on their hosts. The kernel's `send` and the
wake-ups that it causes are half of that, so 28 would need the rest to be halved. A C program that only makes the same writes takes 9-13 µs for each.

| Change | Its own gain, in shares of the delivery thread's profile | Kept |
| --- | --- | --- |
| The filter index is searched with the event's bytes, and an entry holds its key and first value | Matching 8.8%, then 5.9-7.4% | Yes |
| Frames are built in a small array | Framing 5.8%, then 5.9%: **no gain** at the peak | Yes |
| The scheduler's helpers replace the render and writer workers | 0.07-0.15 cores of workers, then 0.01-0.11 of helpers, with no change in the total. It removes a second implementation. | Yes |
| One renderer for each thread, instead of each page (`d69aa8e6`) | None | No |
| [Creations bypass the gateways](routing-creations.md) | 2 µs | Yes |

The renderer takes 0.86 µs an event in a loop, with a flat profile, and 1.9-2.5 µs in a gateway. The difference is probably cold caches, so it was not rewritten. A compact stream
format was not built either: on one machine the JSON is not the limit, and between machines compressed JSON is smaller.

| Workload | Machine | p99, ms | Earlier |
| --- | --- | --- | --- |
| 9,600 consumers of 1,385-byte events at 25,000 events/s, 30 of them unfiltered | 32 cores | 16 | 380 in release 0.1.0, with a workload of the same description |
| `broadcast` with TLS at half scale | 8 cores | 17 | 247 on the same machine, where the generator's two consumer threads were 91% busy |

Each is one checked run.

## Catching up at high rates

Every size in `DeliverySettings` suited 25,000 events/s. At ten times that, the recent pages lasted 15 ms, and a reader got 3,800 events per round trip to the
store. `FeedRate` now scales them with the feed.

The runs below use `bench feed` on one 8-core machine, which its sequencers and publishers nearly fill. So the rates are lower bounds. Each row is one run, and the readers that
catch up only count bytes; the live stream is checked.

| One unfiltered reader, while the feed has 250,000 events/s | Events/s | The live stream's p99, ms |
| --- | --- | --- |
| No such reader | | 107 |
| Fixed sizes | 320,000 | 97 |
| **Scaled sizes** | 430,000 | 96 |
| The same, compressed | 355,000 | 142 |

A storm showed that this was not enough. It is 94 compressed streams, two of them unfiltered, 2-4 s behind a feed of 150,000 events/s, which is about 320 pages a second. Changes are cumulative.

| Change | The live stream's p99, ms | The storm |
| --- | --- | --- |
| Scaled sizes | 11,200 | 40 MB/s. Scaling had also enlarged the scattered readers' share of the store, which left the priority reader about 3%. |
| A turn is up to nine pages, so each write is larger | 8,100 | 45 MB/s |
| Catch-up gets one budget while the live streams are behind. Scattered readers get few reads. Filtered readers share the rendered pages. | 134; 9,000 on a second machine | 65 MB/s |
| Workers match each page for all readers, with one index | 162; 102 | The same. Scanning fell from 39% of the loop to 9%, but the machine had no idle core. |
| **Readers within the recent pages go first** | 199; 61 | 65; 90 MB/s |

In the run with 9,000 ms, the live stream had left the fan-out within the first second, probably after a short block, and then had one turn in 95. The last change is for that case.

**That storm did not finish in 14 s in any run.** With a third of those streams, which is one gateway's share of 300 consumers on ten gateways, all were live after 6 s, and the live
stream's p99 was 87 ms. With only the scaled sizes, none had caught up after 14 s, and the p99 was 597 ms.

## The peak and its generator on one 8-core machine

The target is a p99 under 50 ms. Every run had 0 violations.

| Build | Measured for | p99, ms | Generator, cores |
| --- | --- | --- | --- |
| Before [creations were routed](routing-creations.md) | 14 s | 17, 37, 38, 44, 29, and **77** on a busy host | |
| After | 14 s | 27, 43, 30, 37 | 1.2-1.8 |
| After | 60 s | 19, 45 | 1.5, 1.9 |

The margin is small on a slow host. In the run with 19 ms, the first minute, which includes the warm-up, had a p99 of 245 ms.

`desktops` **missed its goal of 20 ms**. Its one run on 32 cores had 107 ms, on a host that withheld CPU time. At half scale on 8 cores it went from 184 ms to 80 and, in the last run, 31.

## 200,000 events/s on one 32-core machine

**These runs did not reach it.** All have 300 JSON consumers, and the generator on the same machine.

| Load | Setup | Steal time | Result |
| --- | --- | --- | --- |
| `--scale 8`, twice | 9 nodes | About 4 and 7 cores | Failed, at about 45,000 and 130,000 events/s |
| A ramp from 100,000 to about 180,000 events/s, with a mean of 145,000 (`50f69501`) | 6 switch nodes, 48 shards, `round_interval=15ms` | Little | p99 131 ms, and 204 for transfers. 0 violations. The servers took 72 µs an event, and the generator 8.7 cores. |
| A step to 201,000 events/s (`fa35471f`) | 6 switch nodes, 24 shards, `round_interval=15ms`, `overload_delay=150ms` | About 9% | Fell to 80,000 events/s, with a p99 of 38 s. 0 violations, 97 unverified. |

In the last run, the backlog was before the shards' commit, which took a median of 3.4 s; delivery added about 25 ms. Live calls grew to 478,000, and admission control did not recover the cluster.

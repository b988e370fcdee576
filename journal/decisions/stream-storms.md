# Storms of streams, and what a gateway sheds

## Problem

14,000 streams that connected at once were live after 2.6 to 4.4 s in three runs of `backlog`, and after 8.9 and 10.7 s in two. `bench` now counts disconnects by cause.
The same storm at 3,000 events/s on five shared cores did not end within 60 s, and showed what amplifies it:

| Disconnects | Cause |
| --- | --- |
| 16,118 | The client's timeout ended before `ready`. The listener's queue was in arrival order. |
| 14,585 | The limit of 2,048 starting streams |
| 7,043 | A gateway was degraded by the delay of delivery, and closed **all** its streams, although the other two were as busy. |
| 6,862 | An SDK left a gateway whose probe had no answer. The first probe opens a connection, which waits behind the storm. |
| 3,110 | Moves for balance, to gateways that were absorbing the same storm |

Each of these sends streams that were already live through the queue again. The two slow runs left no such record, so which of them acted there is inferred.

## Where the time goes

With the first four changes below, on 32 virtual cores, no live stream was disconnected. But the storm still took 5,006 and 4,162 ms. A gateway's one delivery thread, in 3.5 s of the second run:

| Part | Percent |
| --- | --- |
| Lagging groups: matching | 33 |
| Lagging groups: writes | 17 |
| Accepting, parsing, starting and the first flush | 29 |
| The live group | 9 |

The limit is about 1 s, for 4,700 starts. Each cycle's few dozen new streams scanned the same events again, and were written to several times on the way.

## Changes

None was measured alone.

| Change | Reason | Rejected |
| --- | --- | --- |
| Accept 256 connections a cycle, and start the newest first | In a queue that is longer than the clients' timeout, the oldest are about to close. | Asking the kernel for each connection's state. It discards the dead ones, but the next are nearly dead. |
| A delay of delivery sheds in steps, and only to gateways that keep up | Fewer streams end that delay, and each move costs a start and a scan. | Leaving lagging streams out of the health. A gateway that cannot catch up would then report nothing again. |
| No move to a gateway with a backlog, or with saturated threads | | |
| The Java SDK tolerates ten timeouts until a gateway has first answered its probe | | |
| Lagging groups wait while streams are opening, until they have 512 | One scan then serves 512 streams instead of about 50. | |
| 8,192 starting streams | On separate machines, 16 gateways that were 100 s behind had 2,300 streams each and almost none live, even after the traffic had ended. They refused 2,000-3,000 TLS connections a second, and would have scanned the backlog once for each 2,048. | An earlier attempt was reverted after one slow run, probably for the causes above. |
| Balancing starts at 30% above the mean, not at 10% | At 250,000 events/s, 30-50 healthy streams moved every 15 s, and each move delayed its stream by 1-5 s. | |
| Half of the cores take connections, not a quarter | Two threads with 8,400 streams were saturated at 110,000 events/s, with a third of the machine idle. | |

## Result

On 32 virtual cores, with no violation, and no disconnect in the last three:

| Run | The storm, ms | Live p99, ms | The outage, ms | Cores that the host withheld, on average |
| --- | --- | --- | --- | --- |
| `backlog`, before the shared scan | 5,006 | 69 | 3,194 | 0.3; this run had 1,979 timed-out attempts |
| `backlog`, seed 1 | 2,660 | 178 | **5,252** | 2.6 |
| `backlog`, seed 2 | 2,672 | 120 | **8,052** | 3.2 |
| Only the storm | 2,046 | 91 | | 1.9 |

The storm is about twice as fast, and the live p99 is higher. The outage now misses its limit. Publication from the shards was its bottleneck before, and admission, recovery and the feed
all changed between these runs, as did the host. It was not traced.

## A starved gateway that is the only URL

2,900 streams, a pause of the gateway, and then 40% of the time on five shared cores of a busy machine. One run each:

| | Streams back | Failed attempts |
| --- | --- | --- |
| Before | 845 within 25 s | 41,400 |
| After | All, 15 s after the pause | 10,600 |

The newest-first queue alone did not help at 20% of the time: 58% of the thread went to accepting and closing 35,000 connections. An SDK with one URL makes six attempts of 400 ms,
in case it is a load balancer's. `ready` now has the gateway's own URL, and a client that used that one keeps the long timeouts. At 20%, the streams still did not return; their
heartbeats and acknowledgments alone probably need more than that.

## A full link

The kernel's round-trip times would tell a full link from a slow consumer, but not behind a proxy, where both look like a full receive window. So the gateway moves the streams that are behind their
sockets if they have most of the events. If the consumers were the cause, only they have reconnected.

The first version moved any stream that had filled its socket. At 250,000 events/s an unfiltered stream does that all the time while it is only milliseconds late, so one must now be 0.5 s behind.

The simulated test used to expect a degraded gateway within 3 s, and always failed. It now expects most of the blocked streams to move within 6 s: a stream must be 0.5 s behind in two samples a second apart,
the next tick acts on them, and each tick moves half. No run has had a real slow link.

## What failed

Three workloads at once on one 32-core machine, whose host withheld 39% of it, gave no usable figure. Latencies reached a minute. `slow-handler` finished with no violation, but handled only 85% and 97% of the events in time, and `short-lag` missed its limits a hundredfold.
In that run, SDKs still left gateways over unanswered probes, 5,792 times in one fault.

## Not done

`send` is 58% of a delivery thread in `shift-change`, and rendering 15%. Only fewer writes would gain much, and each skipped round adds its length to the latency.

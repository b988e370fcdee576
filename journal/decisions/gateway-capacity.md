# A gateway at ten times the size

## Problem

`outsourcer` collapsed in the gateways on separate machines. Their core threads waited for a core 35% of the time, they closed their streams, and almost none was live 30 s after the traffic.

## One gateway's share

The mock publishers of `bench feed` offered 250,000 events/s, 95% of them transcripts, with the queues and agents of `outsourcer`. One gateway with 8 of 32 quiet virtual cores served 7,000 agent subscriptions
and 300 compressed ones by queue, which is 695,000 deliveries a second. There was no TLS. The program was not kept, and checked no event. Each row is one run of 34 s.

| | Cores | Each of 4 delivery threads | Core thread | Agents' p50; p99, ms |
| --- | --- | --- | --- | --- |
| Before | 4.7 | 71% | 34% | 9; 22 |
| With paced writes and shared helpers | 3.6 | 50% | 32% | 21; 34 |
| The same, with half of the streams on SSE, and one unfiltered | 4.1 | 50-80% | 31% | 22; 54 |

So a quarter of the CPU time costs 12 ms. The two changes were not measured apart.

| Where the 3.6 cores go | Cores | Note |
| --- | --- | --- |
| Compressing | 0.75 | Each thread compresses its own copy of a filter's events. |
| Writing events | 0.75 | About 44,000 writes a second, of which 25,000 are single events for agents |
| Matching | 0.36 | Each thread matches every event. |
| Rendering | 0.2 | Once for all threads |
| Acknowledgments, their replies and timers | 0.45 | |
| Core thread | 0.32 | Decompressing is 30% of it. By extrapolation it is full at 750,000 events/s. |
| Store; history | 0.09; 0.04 | The guess that these fixed costs matter was wrong. |

Not built: moving streams with one filter to one thread, which would save about half of the compression, and decompressing entries off the core thread.

## The cliff

Three or four such gateways shared three cores of a busy machine, with 6,300 streams. The rate rose sixfold for 15 s, past their capacity. Counting the disconnects by cause showed that
evacuation, the suspected cause, was only one of several. Each put streams that were already behind on a gateway with no time for them, where their scan began again.

| Cause | Change |
| --- | --- |
| A loop wrote to each dense stream after each commit, and had seven helpers of its own. Delivery took every core, and the replica fell behind. | `WritePacer`, `HelperPermits` |
| A starved replica read its leader's heartbeats late, and closed all its streams: 18,631 disconnects in one run. | It serves for 15 s without a leader while other gateways are saturated. |
| The Java SDK left a gateway that was silent for 350 ms, as in an allocation stall: 11,367 in that run. | It leaves only if half of the others answer, and are not saturated. |
| A degraded gateway closed all its streams, also toward saturated ones. | It then sheds in steps, to named gateways, each of which gains a bounded part. |
| A gateway that was 200 ms late refused streams that had no better one. | Not while the others are saturated |
| A recovering gateway stayed idle beside saturated ones. | It accepts streams after 4 s. |
| The sweep had a third of the catch-up time, and the rest went to groups that it passes anyway. | It has three quarters. In a simulated storm, the reads fell from 2.6 to 1.25 times the backlog. |

| Code | Heap | Result |
| --- | --- | --- |
| With some of these changes, four runs | 1.5-2.5 GiB | 8,000-19,000 disconnects, and streams 30 s behind 26 s after the overload. Allocation stalls began the cascade where the collector's log was kept. |
| With all, two runs | 3.2 GiB | 7 s and 5 s behind at the median when the overload ended, and all live 17 and 11 s later. The disconnects after its start were 2,138 and 561 moves. |
| Before any, two runs | 3.2 GiB | No disconnect during the overload. One run was 4 s behind and live 8 s later, and the other was not overloaded. |
| Before any, with a quarter of the time for 15 s instead of a higher rate | 1.5 GiB | 49,000 disconnects, and no recovery within 27 s. A version with the first three changes did no better. |

**This shows no gain by itself.** The heap changed together with the code, and the machine's speed varied twofold between runs. The causes are real, and each change has a simulated test.
A gateway with too little CPU time even to follow the feed still closes its streams.

A model of each gateway's spare capacity was rejected. A delivery thread is 65% busy long before its limit, so a linear one would forbid evacuations that succeed.

## A likely cost: short lags

`short-lag` had taken 0.7-0.8 s. With all of these changes, two runs on 20 cores took 2.0 and 21.4 s, beside another workload, and the host withheld 35% of the machine in the second. No comparison was made on one host.

By calculation, the sweep's larger share does not apply to the first run: one reader is minor beside 100 that are 90 s behind only from a lag of about 7 s. A starved reader reaches that lag, and then gets
an eighth of the time instead of a third, which probably made the second run worse. [Catch-up shares](catch-up-shares.md) has the cause of the first run, and the fix.

## Balance

On separate machines, a step of the rate made the balancer move 400 streams of each gateway, which were then up to 2.5 s late. Each moved stream scans what it has missed, so the interval between moves now
grows with the feed's rate. A gateway must be 30% above the mean for 11 s. A stream with over 50,000 events/s moves only if it is late beside another.

Samples of the streams are now taken 100 ms before a tick, not 1 s. That is why full sockets are shed within 3 s again.

## The outage of `backlog`

The catch-up after 10 s without a feed had varied from 2.8 to 8.1 s. Shards publish a backlog from their log, which is written with `O_DIRECT` and holds all shards' entries interleaved. One thread therefore made one small,
cold read for each entry. At a quarter of the rate, it made 24,000 reads, and was running or waiting for the disk for 1.6 of the catch-up's 1.9 s. With `WalPrefetcher` that was 0.6 s, of which the disk took 0.05 instead of 0.5.

That the disk's latency caused the slow runs is inferred. At full size, the catch-up took 2.9 and 4.2 s on 32 cores before the change, and 3.8 s on 18 after it. Its first second still delivers only 50,000 events,
and its last one is spent on streams that are behind the first consumer. Neither was traced.

## Voting during a backfill

A rebuilt sequencer's vote loses no event, but a later change of the voters could leave the old ones on a minority. Each change already needs a majority of the new voters that have caught up.
So a backfilling replica reports that it is lagging, with one more flag that allows only its own promotion. Release 0.3.0 ignores the flag, and is safe too. A report outside the log's replies was rejected, because it can be older than the acknowledgment beside it.

Such a replica must be able to lead, since it may have the longest log. It then hands off.

A replica that is far behind now backfills too, and a restart resumes a backfill at the checkpoint that ends its gap. That replica may have the only copy of its old events, so it serves them to others meanwhile.
In 700 simulation seeds there were 509 backfills. One seed failed, on a missing correction of a bill, with a healthy feed. No time to the first stream or vote was measured.

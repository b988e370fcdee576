# Who gets a gateway's catch-up time

## Problem

Three backlogs did not drain as they should:

| Symptom | Cause |
| --- | --- |
| `short-lag` had taken 0.7 s, and took 2.0 and 21.4 s. | The three policies took equal *turns*, but a turn ends only after a whole step. A group that selects few events had begun to make steps of 2 MiB, and an unfiltered one still made them of 512 KiB. By the cost model, the short lag had a ninth of the time. From a lag of 7 s it was also minor. |
| In `outsourcer`, 20-40 streams of each gateway stayed behind for good, at a cost of over two cores. | They formed about ten groups. A thread scanned 2.5 times as fast as the feed grew, so each group was slower than the feed, and all that work was wasted. |
| At 130,000 events/s and more, unfiltered streams caught up slowly or never. | Not isolated. One part is that helper threads rendered and compressed only within a step, while the delivery thread waited for them. They idled while it wrote, or served its live group. |

## Changes

| Change | Gain by itself | Rejected |
| --- | --- | --- |
| Policies share weighted time. The nearest group has eight times the sweep's, until short lags have scanned a quarter of the sweep's distance. | In a simulated test, 60 replays of 200,000 events finished before a stream that was 10,000 behind. They now pass 88,000. | Exempting the nearest group from the rule for minor groups. That does not explain the run of 2.0 s. Priority without a limit: scattered streams always have a nearest group, so it would take most of a storm's time. |
| While the sweep reads less than twice as fast as the feed grows, other groups get a twentieth of its time. | In a simulated test with twice the feed's rate as capacity, none of ten streams had arrived when the feed had grown by 75,000 events. Now all do. | No time at all for the others, which would let one long replay stop every other application's. |
| On a feed of over 16 MB/s, up to three helpers prepare an unfiltered group's next 4 MiB, and the thread does not wait for them. | See below. | Keeping renderings for all recent pages. They are several objects an event, and would survive young collections. |

The thread renders any page that no helper has reached, so a gateway with no free core is as fast as before, and the simulation needs no threads.

With all three, `short-lag` took 0.61, 0.84 and 0.69 s on 14 cores, and 0.73 s on 12. Only the first change can act on it, since its feed is slow and its sweep fast. No run of the old code shared a host with these.
The goal of 0.2 s is missed. The stream's 75,000 events cost about 0.25 s by the cost model, and it connects together with 300 others. The rest was not traced.

## An unfiltered stream at 250,000 events/s

One gateway had 8 of 32 virtual AMD EPYC cores, 60 compressed streams by queue, and a compressed unfiltered one whose consumer had a thread of its own. That consumer stopped for 5 s.
The publishers were those of `bench feed`. There was no TLS, no event was checked, and the program was not kept. Each row is one run, of the same build.

| | Events in each second after the stop, thousands | Time to gain 5 s | The others' p99 meanwhile, ms |
| --- | --- | --- | --- |
| Without preparation | 773, 860, 370 | About 2.2 s | 24-43 |
| With it | 1,203, 549 | About 1.3 s | 36 |

By the live stream's profile, an event takes about 3 µs to render and compress on this processor. So the limit is near 1.3 million events/s, for the thread and three helpers.

**So a gateway with free cores was never the limit.** It read three times as fast as the feed even before. The lags were seen on machines that were short of CPU time.

On one 32-core machine with these changes and a cheaper generator, `shift-change --scale 7` held its p99, where unfiltered streams had lagged for 25 s. **`--scale 8` still fails.** Each gateway's 100 streams are then on one
delivery thread, which is runnable 90% of the time, and its lagging streams get about 135,000 events/s. Their framing and `send` remain on that thread. Moving a lagging unfiltered stream to an idle thread is the next step.

## Wrong guesses

- "A paced connection reads only 128 KiB a round." That limit applies to trunks and commands. No event stream is paced, and the Java SDK reads 512 KiB in each cycle.
- A run of `shift-change --scale 8` was meant to show the gain on a full machine. Its generator was 2.5 s late, so it showed nothing. Lagging groups took 4% of a gateway's delivery time in it.

## Where the time of `backlog`'s outage goes

12 switch nodes and 3 gateways with one delivery thread each, on the same machine. The nodes' metrics were read about every 0.3 s, in one run.

| Until, after the repair | Phase | Limit |
| --- | --- | --- |
| About 0.5 s | The switch nodes connect again, and the first events commit. No election happens, and no stream reconnects. | The dialer's backoff, of 250-500 ms |
| About 1.3 s | The feed takes 280,000 events. Its holdback queue has at most 3,000. | 0.55 s, at the feed's 500,000 events/s |
| 2.5 s | 4 million deliveries reach the consumers. | Not isolated. `send` is the largest part of the gateways' profile. |

On separate machines the same outage took 5.7 s. By that run's timeline, the last stream was an unfiltered one that never exceeded 113,000 events/s, or 70 MB/s, and the filtered ones were live 2 s before it.
The workload sends 250 MB/s, which was 50 for each of five gateways. To drain 10 s within 5, a link must carry three times its usual traffic, and those links [carry about 150 MB/s](stream-compression.md).
So that set-up has no margin even with servers that take no time. Later runs agree. Five gateways sent 162-214 MB/s each after the repair, and the generators' streams were live after 2.7-5.1 s, or 7.6 s on one that
lost 44% of its CPU time. With eight gateways, runs took 3.8 and 3.6 s with ten generators, and 5.4 s with eight, of which the last had two unfiltered streams.

Three runs of `backlog` on 18 cores, beside another workload, took 3.8, 3.0 and 3.9 s, as before these changes. The goal of 2 s would need fewer bytes to each consumer, or faster consumers.

Not built: on a network that drops packets silently, a dialer sends one connection request in 1.25-1.5 s. Overlapping attempts would save up to a second there, and nothing in these runs.

# Where an action's time goes, and where to batch

**Problem.** At 25,000 events/s the median was 13 ms, against 1.1 ms for four round trips and two syncs. A busy core thread ran
one cycle per millisecond, so every hop, and the return from every sync, waited for a timer.

**Result.** Batching once, in 1 ms rounds at the entry point, lowered the median from 14.5 ms to 9.6 under equal conditions, and costs 0.6 more cores.
Without the interference noted below, the median is 8 ms and the p99 about 20, so the goal of 5 ms is missed.

Together with the changes to shards, the feed and delivery (`1318274`), one run alone on 32 cores had a median of 5.5 ms and a p99 of 14.8, on
7.1 cores. `quiet` barely changed on 8 cores: a median of 7 ms instead of 8.5, and a p99 of 24 and 30 instead of 27. On another host its p99 was 15 and 16.
Rounds rarely delay it, and code that runs ten times a second is probably still interpreted.

## Design (`c36dffc`)

| Part | Rule |
| --- | --- |
| Client sockets | After a read, a trunk or command socket leaves the epoll set until the next round |
| Forwarded requests and their replies | Sent and handled in rounds, so a forwarded command takes two |
| Shard entries | Released to the followers at the end of a round |
| Round times | Multiples of the interval on the wall clock, so that different nodes' appends arrive together |
| The leader's own sync | Left to the batch that it writes as a follower, or else to its next round |
| Feed entries | Released at once if the earlier ones are committed, and otherwise at most once a millisecond |
| Everything else | Handled on arrival |

## Stages

A temporary probe recorded the wall time of each step, for 24 shards and the feed, over 8 s of `shift-change` at full scale. Each cluster
had 16 of a virtual machine's 32 cores, and shared the disk with a second one. Cells are medians in µs, of one run.

| Stage | Floor | Paced cycles, 1 ms | Rounds, 2 ms | Rounds, 1 ms (p99) | Immediate |
| --- | --- | --- | --- | --- | --- |
| Shard: proposal to release | | 221 | 208 | 127 (1,818) | 40 |
| To the first follower | 45 | 721 | 279 | 171 (1,203) | 146 |
| Its sync, as its core thread sees it | 380 | 1,689 | 985 | 1,051 (3,856) | 1,073 |
| To the commit | 45 | 979 | 360 | 303 (3,605) | 259 |
| Apply | | 354 | 155 | 104 (852) | 88 |
| To the feed's next proposal, a lower bound | 45 | 661 | 272 | 197 (2,513) | 164 |
| Feed: proposal to release | | 20 | 423 | 508 (2,140) | 510 |
| To the first follower | 45 | 207 | 153 | 145 (438) | 154 |
| Its sync | 380 | 1,059 | 633 | 665 (2,322) | 682 |
| To the commit | 45 | 765 | 123 | 113 (2,160) | 116 |
| Apply on the leader and on the first follower | 45 | 505 | 265 | 253 | 267 |
| **Sum of the medians** | 1,030 | 7,181 | 3,856 | 3,637 | 3,499 |
| The whole action | 1,100 | 14,500 | 9,700 | 8,200 (20,200) | 7,300 |

The probe did not cover the difference: the generator, the wait for a round, forwarding, delivery's spacing of writes and the consumer.
A sync takes two to three times its floor, because it often queues behind the previous one and then waits for a busy core thread.

| Thread, with 1 ms rounds | % of a core | µs per event and node |
| --- | --- | --- |
| Switch: core | 80 | 32 |
| Switch: sync | 15 | 6 |
| The feed's leader: core | 40 | 16 |
| The same: sync | 13 | 5 |
| The same: delivery | 57 | 23 |

With 2 ms rounds, a switch's core thread spent 21% applying entries, 14% executing requests, 8% on appends and replies, and 4% waking the sync thread.

## Immediate against paced

Runs marked * had the upper 16 cores and a busy second cluster. All four had a long tail whatever their settings, for an unknown reason.

| Full scale | p50, ms | p99, ms | Commands' p50, ms | Server cores |
| --- | --- | --- | --- | --- |
| Paced cycles, 1 ms | 14.5* | 65* | 9.7* | 5.8* |
| Immediate | 7.3 | 19 | 3.4 | 6.8 |
| **Rounds, 1 ms** | 8.2, 9.6* | 20, 85* | 5.2, 6.8* | 6.6, 6.4* |
| Rounds, 2 ms | 9.7 | 24 | 7.8 | 6.5 |
| The same with no load beside it | 7.8, 8.0 | 18, 18 | 6.2, 6.4 | 5.9, 6.0 |
| 2 ms, and the leader syncs at once | 10.5* | 64* | 9.2* | 6.2* |
| Rounds, 3 ms | 10.1 | 22 | 8.7 | 5.8 |

| Scale 0.1, 6 consumers, 8 cores, alternately | p50, ms | p99, ms | Server cores |
| --- | --- | --- | --- |
| Immediate | 6.9, 7.0, 6.0 | 22, 22, 19 | 3.6, 3.7, 3.8 |
| Rounds, 1 ms | 11.5, 9.4, 4.4 | 30, 26, 16 | 3.4, 3.5, 3.7 |
| Rounds, 2 ms | 8.1, 4.9, 6.4 | 23, 15, 18 | 3.5, 3.5, 3.6 |

So the latency gain comes from not pacing the later hops, and rounds only trade some of it back: each millisecond of the interval costs
about one of median and saves about 5% of the CPU. The default of 1 ms is a compromise, and its advantage over 0 is within the noise.
All three designs remain settings under `threads`.

## Wrong guesses

| Guess | Result |
| --- | --- |
| Immediate commit costs far more CPU | 16% more. A thread that is 90% busy and a disk that syncs one batch at a time batch by themselves. |
| Pacing only the appends is enough | At scale 0.2, the core thread took 54-57% of a core at 0, 1 and 2 ms |
| Pacing the reads too then lowers that | 56% at 2 ms and 55% at 4 ms |
| G1 with huge pages removes the cost of a wake-up | 52% instead of 56% |
| A few long tasks cause the tail | At scale 0.4, tasks of over 1 ms took about 1% of the core thread's time |
| Idle-priority spinners keep the virtual processors warm | The core thread fell to 31%, but waited for them, and the median rose to 36 ms |

## The bottleneck

These virtual machines lose their caches while a thread sleeps. A chain of 1,000 loads took 8-10 ns each in a loop, 24-45 ns after a
sleep of 100 µs, and 42-73 ns after 1 ms, or up to 165 beside a running cluster. So five times the events take only about one and a half times the core thread, and each of
a dozen wake-ups on the path starts cold. With three switch nodes, the core thread is also 80% busy, and an action queues there several times.

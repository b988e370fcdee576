# One round and one sync

**Problem.** Six layers paced an event independently. At half of the peak a switch node synced 490-660 times a second on a second
thread, and with 24 nodes an event cost 0.45 syncs. Every client socket left and entered the epoll set in each round.

Unless stated, each figure is one run of 15 s on a shared 8-core virtual machine, which the cluster and its generator kept about 85% busy.
Runs of one build differ by 5% in CPU and by much more in the tail, so only counts and large differences mean anything.

## Design

| Part | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| When to pace | After a burst of 8 rounds, above one round per four intervals; until 4 rounds are empty | Always, which delays a quiet node |
| Client sockets | A second epoll set, polled once per round | Parking the thread, which delays acknowledgments. A read of every socket, which costs a call for each idle one. |
| When to sync | A marker ends each node's round and announces its next. The sync waits for the announced rounds. | Fixed offsets, which depend on the load. Guessing from earlier rounds, which times out whenever a round is empty. |
| Forwarded commands and locks | The marker asks for a second release before the sync | A round per hop: joins are 2% of the events, so they set the p99 |
| A sync that hangs | A standby thread runs the event loop until it returns. To the core it is still a worker, so the simulation covers it. | A watchdog that writes heartbeats, which cannot share a TLS session. `io_uring`, which containers often forbid. |
| Clocks | Echoes bound the offset from the node with the lowest id | Requiring synchronized clocks |

## 3+3 nodes, before and after `bfdab80`

| Workload | Switch syncs per event | Switch wake-ups per event | Switch cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| `shift-change` at scale 0.5, before (two runs) | 0.118, 0.156 | 0.57, 0.70 | 2.36, 2.57 | 22.3, 15.8 | 92, 72 |
| After | 0.084 | 0.36 | 2.19 | 12.4 | 72 |
| `steady`, before | 0.324 | 1.52 | 2.54 | 16.9 | 114 |
| After, with ten times the steal time | 0.143 | 0.57 | 2.28 | 24.3 | 82 |
| `quiet`, before | | | 0.42 | 13.1 | 60 |
| After | | | 0.39 | 11.7 | 28 |

A trace at scale 0.4 had 320 rounds and 347 syncs a second on each node. The medians were 0.41 ms to read and execute, 0.46 to wait
for the peers, 0.46 to sync, and 0.33 until the publication. The wait timed out in 18% of the rounds.

## Disk faults

A preloaded library delayed the syncs of real nodes at scale 0.1. Three stalls of 1 s on all six disks caused no election.
Syncs of 40 ms on one switch node and on one gateway left the p50 of each second at 6-10 ms, as before the fault.

## Wrong guesses

| Guess | Result |
| --- | --- |
| Fewer wake-ups make the core thread much cheaper | It took over the sync's CPU and stayed at 1.8 cores. A round costs about 1.8 ms of CPU with 5 events or with 12, against 0.42 ms in the floor. The profile is flat, and only 5% of it is not optimized code, so cache misses are the likely cause. |
| A socket can stay registered with both sets | Netty 4.2.21 cannot enable events again after all were disabled, so a move registers the socket anew |
| Separate machines have equal clocks | They differed by tens of milliseconds, and a node synced twice a round |

## 24 switch nodes on separate machines

`shift-change` at full scale for 20 s, with 3 sequencers and 5 gateways. The floor took 4.1 cores there, at a p50 of 17 ms. The builds
also differ in other modules. From the third row on, one switch machine was lost, so only those rows compare with each other.

| Variant | Switch syncs per event | Switch wake-ups per event | Switch core threads, cores | All servers, cores | Commands' p50, ms | p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 6 ms rounds on each machine's clock | 0.34 | 1.34 | 8.6 | 15.8 | 13.9 | 23; 58 |
| 9 ms, aligned, early locks (`0aa4a31`) | 0.16 | 1.12 | 7.2 | 14.1 | 14.7 | 33; 848 |
| Reno instead of BBR between nodes | 0.18 | 1.28 | 7.7 | 15.5 | 11.9 | 29; 1,887 |
| Passive sockets | 0.17, 0.17 | 1.04, 1.10 | 7.7, 7.5 | 15.7, 15.1 | 14.6, 13.5 | 26; 248 and 29; 4,526 |
| Both | 0.18, 0.17 | 1.09, 1.09 | 7.6, 7.7 | 14.9, 15.7 | 13.3, 13.2 | 29; 434 and 32; 6,976 |

An aligned node had 111 rounds, 144 syncs and 1,060 cycles a second. *Passive sockets* kept peers that share no log with a node from
waking it. They saved 15% of the wake-ups but at most 3% of the CPU, and delayed confirmations, so they were removed; `3e009bc` has them.
Reno changed nothing measurable.

The long tails are those of unfiltered consumers on one or two of the five generators. They fell behind gradually, over tens of
seconds, while the gateways' catch-up threads ran. The mechanism is not known. It appeared in all six runs with 9 ms rounds, and in none of
these three consecutive runs on all 24 machines. The aligned ones also have later changes to the feed and the heap.

| Rounds | Server cores | p50, ms | p99, ms | Transfers' p99, ms |
| --- | --- | --- | --- | --- |
| 6 ms, aligned (`557cd81`) | 13.2 | 26.5 | 59 | 79 |
| The first row's build again | 15.8 | 21.5 | 56 | 76 |
| **3 ms, aligned** | 14.3 | 19.4 | 53 | 65 |

So round trips do not hide a longer interval, and it no longer grows with them. An operator can still trade latency for CPU with
`threads.round_interval`. **The target of 10 cores is missed.**

An idle node of a new 3+3 cluster used 3.4-4.2% of a core, 70 s after its start. The goal is 1%.

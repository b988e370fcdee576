# Where the time goes in release 0.4.0

`shift-change` with three switch nodes, three gateways and the generator on one 32-core AMD EPYC virtual machine. [An earlier entry](profile-of-one-machine.md) has the builds before these.
Each section had another machine, so only figures of one section compare. **All three targets are missed**: 200,000 events/s, the ratios to Kafka, and at most 5% for unused features.

## 25,000 events/s

`78e96213`, release 0.3.0 and synced Kafka ran in turn, three times, for 12 s each, with no violation. The host withheld at most 6 s of CPU time in a run, and 18 s in the first of 0.3.0.
Seven hops and two syncs give [a limit of 0.8 to 1.0 ms](profile-of-0.3.0.md#one-machine), so the median is six times the limit.

| p50; p99, ms | 0.4.0 | 0.3.0 | Kafka |
| --- | --- | --- | --- |
| Action to consumer | 5.5-5.7; **14.1-15.0** | 5.5-5.8; 11.7-12.7 | 6.6-8.1; 17.7-19.5 |
| Transfers | 8.8-9.0; 21.5-23.9 | 8.5-8.8; 16.3-17.8 | |
| Command to confirmation | 4.2-4.4; **12.8-13.8** | 3.5-3.8; 8.8-9.1 | |
| Creation to the shard's commit | 1.5-1.6; **6.4-6.9** | 1.4-1.5; 3.7-3.9 | |
| To the feed's commit | 2.5-2.6; 8.8-9.2 | 2.5-2.7; 7.1-7.3 | |
| To the write to a consumer | 3.6-3.7; 9.7-9.8 | 3.5-3.8; 9.0-9.5 | |

| µs an event, on all nodes | 0.4.0 | 0.3.0 | Kafka |
| --- | --- | --- | --- |
| Switch nodes' `core` | 75-77 | 64-72 | |
| Gateways' `delivery` | 41-45 | 35-38 | |
| Gateways' `core` | 20 | 19-21 | |
| Optimizing compilers | 10 | 9 | |
| Event store, history and snapshots | 8-9 | 8-9 | |
| **All threads** | **163-167** | 142-156 | 58-70 |

The machine is four fifths idle, so an action mostly waits: for its round of 3 ms, and for two syncs. A switch node's `core` thread runs 63% of the time, and a gateway's `delivery` thread 35%.

**The slowest 1% arises on the switch nodes**, whose commit has a tail 3 ms longer than in 0.3.0; the later stages add less to the p99 than they did. Its cause is not isolated. There are two suspects:

- The options that [stop the compiler's speculation](surges-with-no-idle-cpu.md). A profiled run before them, on another machine, had a p99 of 11.3 ms on 3.67 cores, and 4.9 ms to the commit. Three alternating pairs of 8 s were inconclusive: without the options, a p99 of 11.0, 12.8 and 13.4 ms on 3.6, 4.3 and 4.3 cores; with them, 11.5, 17.6 and 12.9 ms on 3.8, 4.7 and 4.0.
  That machine's speed drifted by a fifth between runs, so the options stay.
- The `core` thread's load. Rounds are fixed, so a thread that is 63% busy overruns more of them. A build without those options had [the same tail](profile-of-one-machine.md#at-25000-eventss) on a machine where it took 70-80 µs.

**What stands in the way of the Kafka targets**, a p99 of 9 ms on 3 cores: a quarter of the CPU time must go, and a longer round, the one large lever, raises the p99. That profiled run has no item to remove:

| Thread | Percent of its samples |
| --- | --- |
| Switch `core` | Socket calls and `epoll` 17, log writes 6. Deciding commands and signals 15, applying entries 11, parsing commands 5, joins 4. The largest Java method has 1.8. |
| Gateway `delivery` | `send` 53, at 10 µs a call and one call for each stream that a round matches. Rendering JSON 16, matching 7. |
| Gateway `core` | Log writes 25, socket calls and wake-ups 28 |

So nothing was changed for this load.

## 175,000 and 200,000 events/s

Cells are cores, as the range of samples of 3 or 4 s from 10 s after the step. Each column is one run with default nodes, and [G1 in the generator](generator-collector.md).

| | 175,000, `33cd5e35` | 200,000, `78e96213` |
| --- | --- | --- |
| p50; p99, ms | 62; 127 | They grow to 8,000 and 16,000 |
| Creation to the shard's commit; the feed's; the write | 20, 47; 30, 66; 40, 74 | Stopped unchecked |
| Switch nodes: `core`; `shards`; others | 1.6-1.7; 4.6-4.7; 1.4-2.1 | 1.4-1.7; 3.9-5.1; 1.3-2.4 |
| Gateways: `core`; `delivery` and its helpers; others | 0.7-0.8; 3.2-3.3; 1.1-1.2 | 0.8-0.9; **4.5-5.3**; 1.3-2.1 |
| Generator; its collector | 6.7-6.9; 0.9-1.0 | 5.2-6.6; **2.3-6.2** |
| Idle | 9.1-10.4 | 5.0-6.0 |
| Busiest `delivery` thread, percent runnable | 54-58 | **87-90** |
| Live streams, of 300 | 297-300 | **290** |
| Refused new calls | 0 | 0 |

In proportion, 200,000 events/s need 25 of the 32 cores. **So the steady state would probably fit, and the step is what fails**:

1. For its first seconds the median is 300-400 ms, and the generator's pauses fill the sockets of the unfiltered streams. All ten leave the live group.
2. A gateway has one `delivery` loop for its 100 streams, because the next loop starts at 512 connections. In a profile of `33cd5e35`, that loop ran 67% of the time and waited for a CPU for 23%.
   Lagging groups took 27% of its samples, and the writes at the end of its cycles 17%. Their streams got 120,000-150,000 events/s, and so never caught up.
3. The checker reads its events from those streams, so it keeps more and more commands, and its collector's pauses grow.

Two earlier limits are gone. Admission refused calls at a queueing delay of 25-45 ms with six idle cores, which [is normal with rounds of 24 ms](surges-with-no-idle-cpu.md). Before
[the changes of catch-up](catch-up-shares.md), admission and the generator's collector, unfiltered streams needed 25 s to recover from the step to 175,000, and the p99 was 2.8 s; they now need under 6 s.
With `overload_delay=1s`, one run with default heaps collapsed to 60,000 events/s, by resent signals, progress reports and a collector that took 3 cores.

The next steps are to spread unfiltered streams over several loops by their bytes and not their number, and to measure a gradual rise to 200,000 events/s, which has still not been run.

## The generator

It is **no cheaper** at 25,000 events/s, where it takes 100 µs an event, two fifths of them in socket calls and waits. At 175,000 it takes 45. No site has over 8% of its allocation, and
half of its 53 million objects are strings and lists.

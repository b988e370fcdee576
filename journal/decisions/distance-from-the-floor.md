# The data path's distance from the floor

## The problem

The target is 0.6 times synced Kafka's p99 on at most twice its CPU. A skeleton that does only the two synced commits and the fan-out, the
floor, reaches a p99 of 7.5 ms on 1.1 cores. **The target is missed: the p99 is 0.69 times Kafka's, on 2.4 times its CPU.**

## Steps

`shift-change` ran for 12 s with 3+3 nodes on 32 cores. Each row is another machine, so only the figures within a row compare exactly.

| Build | p99, ms | Cores | 0.1.0 beside it: p99; cores | Kafka beside it: p99; cores |
| --- | --- | --- | --- | --- |
| `1dc5fca`: correctness fixes, budgets and the new structure | 31, 21, 23 | 8.1, 7.7, 8.1 | 23, 15, 19; 7.7, 7.5, 7.8 | |
| `a7aa20d`: 3 ms rounds, syncs on the event loop, one feed entry a round, direct writes | 20, 19, 17 | 4.8, 4.9, 4.6 | | 22; 1.7 |
| `5b8af02`: the feed's commit shortcut, the warm-up in `bench` | 18, 20, 17 | 4.7, 4.7, 4.1 | 38, 23, 14; 8.0, 8.1, 7.2 | 32, 21, 18; 1.6, 1.6, 1.5 |
| `410574f`: initial heaps of 2 GiB and 1 GiB | 13.3, 13.6, 12.9 | 4.2, 4.2, 4.2 | 15, 16, 17; 7.5, 7.5, 7.4 | 17, 18, 14; 1.6, 1.7, 1.5 |
| `0fc7c0d`: staged actions, fewer snapshots, cheaper matching; two runs | 11.7, 11.2 | 3.6, 3.4 | | 20; 1.6 |
| `e5d30fd`: creations sent to their owners, lower compile thresholds; 20 s | 12.6, 12.2, 12.7 | 3.7, 3.7, 3.7 | 30, 55, 19; 7.8, 7.7, 7.8 | 19, 18, 15; 1.5, 1.5, 1.3 |

The last row's switch core threads took 67 µs an event, against 59 in the row before. That looked like a regression, but the host explains it. On one machine, `0fc7c0d` took
4.0, 4.0 and 4.3 cores, and `69ce4e6` took 3.6, 4.0 and 3.0. Their p99s were 12.5, 12.2 and 28.5 ms against 15.6, 51.5 and 11.0; the host withheld CPU time during the two highest.

The first step was slower than 0.1.0. Its events are 657 bytes instead of 580, with longer offsets and ids; the shares of the fixes and of the
structure were not separated. The third row's first two rounds had a busy host.

A comparison of 2, 3, 4 and 6 ms rounds on `c541bff` failed. The host withheld most of the CPU during four of its six runs, which had p99s of
6-19 s and no violation. The last two had 32 ms on 4.7 cores (6 ms rounds, a busy host) and 17 ms on 3.9 (3 ms).

## What remains

Microseconds of CPU per event, in the third run of `5b8af02`, whose total equals that of `410574f`. The floor's total is about 44, and the target 127.

| Part | µs | Cause |
| --- | --- | --- |
| Switch nodes' core threads | 71 | A flat profile with 14 KB of allocation. Each shard's state is separate objects, and an append still has about one entry. See `flat-actions.md` and `flat-replication.md`. |
| Delivery | 40 | Two socket writes an event, at about 10 µs of kernel time each |
| Gateways' core threads | 21 | Wake-ups, syncs and replication. The feed's own code is 3. |
| Compilers | 13 | They still run 35-47 s after the start. See `node-jvm-data-path.md`. |
| Event store, snapshots, log segments | 10 | The feed is still stored twice. See `feed-storage.md`. |
| Collector, metrics and the rest | 9 | |

Nearly all of the CPU gain came from fewer rounds, syncs and hand-offs. Removing copies and objects one at a time gained little, so the wrong guess was
that a flat path can be reached by local changes. 

Much of the tail is the collector: after each of ZGC's phases, the first call of each compiled method runs a barrier. Larger heaps made that
rarer, at the cost of 10.2 GiB of RSS instead of 4.1. Less allocation would do the same without that cost.

In `e5d30fd`, the total is 147 µs, of which switch core threads take 67, delivery 37, gateways' core threads 21, compilers 10, the event store 4 and the history index 2.4.
Two of the designs above turned out small: 6 shards instead of 192 save at most 9 µs (`round-stalls.md`), and the feed's second copy costs 0.7 (`feed-stage.md`). Transfers are 3.5% of
the actions and take one more round, so they set the p99. Removing that round needs a change of the join protocol, which is the largest design not yet tried.

## Other workloads

One run each of `desktops` on 32 cores gave 31 ms on 6.4 cores, against 22 ms on 8.5 for 0.1.0. The host was busier during the first, so a
regression is possible but not shown. With 7,000 consumers that acknowledge every millisecond, `410574f` had a p99 of 22 ms on 8 cores, and its longest
latency, during the cold fill, was 1.2 s.

# Scale on separate machines

The sections up to "Ten times the size" describe `a2537c2`, on the set-ups of its `docs/performance-at-scale.md`.
Each figure is one run. The hosts' noise moved the p99 by a factor of
five between equal runs, so only byte counts and CPU times separate the options.

## The feed leader's link

**Problem.** The leader sent each entry to 2 sequencers and 10 gateways. At 50,000 events/s that was 171-182 MB/s, all that its
link carries.

| Option | The leader's MB/s at 25,000 events/s | At 50,000 | Its core thread at 25,000 |
| --- | --- | --- | --- |
| Plain and direct | 85 | 171 | 40% |
| LZ4 for entries of 2 KiB or more | 68 | 130 | 41% |
| LZ4, and relays (chosen) | 44-61 | 72-76 | 41% |

LZ4 gains little because the generator's application data is random text. Relays alone were [counted later](ablations.md) in the simulation, as the
[tree that replaced this design](feed-replication.md) and with no compression. The leader sent 56-57 MB/s instead of 85 at 25,000 events/s, and
53-57 instead of 141-167 at 50,000.

With relays, the leader keeps all replication state and only the route changes: one request per voter carries the entries and
each learner's header. Raft already tolerates delayed and lost appends, so there is no new safety argument. Two designs were not
built. Followers that replicate from their own logs would save two more copies, but need progress tracking and snapshots of their
own. A chain of gateways would use the links that deliveries already fill.

The expected figure at 50,000 was 43 MB/s. The rest goes to learners that fell 200 ms behind and were served directly, about 60
times a minute on these hosts. In an overloaded run at 75,000 the leader was back at 174 MB/s. At 25,000 the traffic is near the
threshold, so relaying was intermittent. Neither change measurably improved the p99, because other limits came first.

A last comparison, at rates that the link still carries, suggests that relays cost latency there:

| Route | The leader's MB/s, at 25,000 and 37,500 events/s | p99 of the median generator, ms |
| --- | --- | --- |
| Direct | 69, 99 | 76, 705 |
| Relays | 46, 62 | 97, 967 |

The leader's host had 10-13% steal time in the relay runs and 1-2% in the others, so this needs a repeat. If it holds, the threshold
`max_direct_learner_bytes_per_second` of 64 MiB/s is too low for these links.

## Unbalanced gateways

- With ten generators, every partition's unfiltered consumer chose the first gateway, which sent 148 MB/s. Partitions now start at
  different gateways.
- After a rolling restart of five gateways they sent 60, 80, 52, 19 and 0 MB/s, and a stream fell 66 s behind. That run was
  stopped before its verdict. The Java SDK now returns a consumer to its initial gateway. The TypeScript SDK does not.

## Slow connections

In most runs of set-up B, one to three unfiltered streams fell seconds behind. Their sockets had 3-4 MB unsent, a round trip of
30-100 ms and retransmissions, usually on a host with over 10% steal time. So the network was the limit, not the gateway.

| Attempt, at 25,000 events/s; each includes CUBIC after the first | p99 of the best, median and worst generator, ms |
| --- | --- |
| BBR | 173, 270, 5,054 |
| CUBIC, without relays | 222, 279, 3,576 |
| `nice 15`, in favor of the tunnel | 101, 158, 957 |
| `nice 15`, core cycles of 4 ms and delivery cycles of 2 ms | 146, 275, 417 |

A compact or compressed stream format would relieve these connections. It was not built.

## Periodic stalls at 37,500 events/s

All consumer groups had a p99 of about 500 ms every 8-9 s, and of 1 s every 6 s at 50,000. Those are the intervals between
segments, and a checkpoint was 24% of the `event-store` thread's time.

| Guess | Test | p99 of the median generator |
| --- | --- | --- |
| | Unchanged | 504 ms |
| The checkpoint's one large sync delays the log's syncs | Sync it in 1 MiB parts; reverted | 726 ms |
| Something else about a new segment | Segments of 2 GB, so that none ends | 861 ms |

The stalls remained without any checkpoint, so checkpoints are at most one cause. At 25,000 events/s the large segments did give the
lowest median, 86 ms. The cause was [found later](event-store.md#the-periodic-stalls).

## A rolling drain that was too fast

One run started a drain every 10 s, while a restart on 2 cores took up to 13 s. Two nodes were down at once, one node held 5,314
calls, and actions stalled for up to 1.9 s. It was stopped before its verdict, and repeated with 17 s between drains.

The repeat missed the 1 s limit too. Three of the four nodes with over 3,000 calls stalled actions for 1.0-1.4 s. Each still led
shards of the node drained before it, which had been back for only a few seconds. Waiting for the balance between drains was not
tried. The gateways ended at 51, 42, 48, 38 and 37 MB/s, as they began, so consumers do return. One generator's unfiltered streams
lagged by up to 3.8 s for over a minute, and its checker counted 1,618 items as unverified; the other's p99 was 147 ms.

## Ten times the size

96 switch nodes started and ran with no election, and with 400,000 calls. At 100,000 events/s the switch nodes kept confirming
commands (p99 481 ms), but the feed delivered 56,000 events/s. 250,000 was not tried. Three limits remain:

1. Lagging learners leave the relays, so an overload puts every copy back on the leader's link (158 MB/s). This is a flaw of the
   fallback: it should tell a failed relay from a slow learner.
2. The `event-store` thread needs 8-12 µs per event on these machines, and 250,000 events/s allows 4.
3. One unfiltered JSON stream would be 140 MB/s, several times what a connection carried here.

With 400,000 calls the p50 was 314 ms, against 35 ms with 40,000 at the same rate. That was not investigated.

## The tail on 24 switch nodes

**Problem.** The p99 was 161-304 ms in plaintext and seconds with TLS, mostly on one of two generators. Every machine now recorded steal
time, page faults, retransmissions and its threads' time in the run queue. Switch nodes had 2 cores, and five generators replaced the two.

| Guess | Test on `a2537c2` | p99 of the best and worst generator, ms | Conclusion |
| --- | --- | --- | --- |
| | Unchanged; four generators' results | 540, 576 | The worst spike came with 50,000 page faults on the feed's leader |
| BBR's periodic probing | CUBIC, as in the rows below | 148, 357 | The spikes remained |
| Heap growth | Large, touched heaps | 375, 724 | Generator delay fell from 12-41 to 3-9 ms, but a spike of 0.9 s remained |
| The tunnel waits for a core | `nice 15` | 106, 166 | Perhaps; it was not adopted |
| Disk stalls | The leader's disk, sampled every 0.1 s | | No queue lasted longer than one sample |

Single runs could not separate these, but the counters showed four things:

1. Receiving 45 MB/s cost a generator's machine over a core in the tunnel. Two generators had each received over 100 MB/s, near the link's
   limit, which is the likely reason why one of them fell seconds behind. Compression cut the 45 MB/s to 17.
2. A switch node's core thread spent 17-36% of the time in the run queue.
3. `switch-1` takes a quarter of all commands. Its p99 was 150-300 ms, and that of the other nodes sampled 75.
4. The generator [faulted its heap in](generator-cpu.md#page-faults) during the measurement.

| Code and set-up, cumulative | p50, ms | p99 | Server cores |
| --- | --- | --- | --- |
| `28177ce`: feed blocks, rounds and stream compression | 29 | 87 | 20.9 |
| `1d1f076` with touched heaps, rounds of 5 ms | 25 | 72 | 17.5 |
| The same with rounds of 10 ms | 29 | 67 | 16.5 |
| `0a3a948`, 3 cores, the default rounds of 1 ms, BBR | 19-24 | 42-58 | 20.9-21.6 |

The goal is three times the floor of 8 ms. A switch node handles about 1,000 events/s, or one per round, so its 0.6 cores are
almost all wake-ups and system calls: six times the events in rounds of 5 ms cost 0.76.

## Drain stalls

On 2 cores, the second and third drains of a series stalled actions for 1.4 and 1.5 s, and the first for 0.5. The restarted node's machine
stayed 80-95% busy for 30 s, mostly compiling, and the next drain handed shards to it. With 3 cores the longest of 32 stalls was
0.48 s. The code also changed in between, so the core's own gain is not known.

## A starved feed leader

In one final run the leader's host took 1.5-2 of its 4 cores for 90 s, at about the time when 37 other machines were started. Deliveries
were up to 5 s late, while the other sequencers were nearly idle. Leadership moved away from a slow disk, but not from a slow processor.
The leader also kept sending seven copies, because 52 MB/s is below the threshold for relays. A slow leader [now hands off](slow-leaders.md).

## `quiet` on a new cluster

The lightest workload missed its limit, with a p99 of 279 ms. Three of its 60 seconds had an action of 180-285 ms, and the smallest
group has about 100 samples. A cluster's first start skipped the warm-up, and at 10 events/s on 24 nodes some code still ran for the
first time during the measurement. With the warm-up (`375d0f2`), three runs had 34-36 ms and a maximum of 44. The median switch node's
RSS rose from 245 to 317-338 MiB there, and from 282-297 to 355 in `shift-change`.

## Ten times the size, again

| Code | Events/s that the feed ordered, of 250,000 | Limit |
| --- | --- | --- |
| `a2537c2`, of 100,000 | 56,000 | The leader's link |
| `3541ac7` | 150,000 | One compression in flight, so the core thread (66%) and the compressor (28%) alternated. The holdback queue was 40% of a core thread. Gateways kept rendered pages alive, and grew to 6 GiB. |
| `0a3a948`, with those three fixed | 177,000 | The leader's 4 cores: its core thread ran 62% of the time and waited for a core for 30% |

The switch nodes saved the whole load in the last run, on 0.6-0.8 cores each. The leader's core thread needs 3.5 µs an event and its
`event-store` thread 3.0, where 250,000 events/s allows 4. So 8 cores might just carry the rate, though hardly at a p99 of 100 ms.
Giving sequencers only 4 cores was a mistake that the remaining machine time did not allow correcting.

At 150,000 events/s, 96 nodes were slower than 24 (p99 914 against 176 ms). Four times the senders and twice the gateways raised the
tunnel's share of the leader's machine from 1.1 to 1.7 cores, and the core thread's wait from 24 to 46%.

In every run in which the leader was saturated, one follower fell behind, installed a snapshot and had not caught up when the measurement
ended. It copied about 60,000 events/s. Until it catches up, the feed cannot survive the loss of another sequencer without a pause.

Both problems were then studied with [the feed in isolation](feed-throughput.md).

## Figures of earlier commits

These were the published figures of `0a3a948` and `375d0f2`. Only some were repeated on `cb11d30`.

### Hardware and method

| Set-up | Switch nodes | Sequencers | Gateways | Load generators |
| --- | --- | --- | --- | --- |
| A: workloads | 24 x 3 cores | 3 x 4 cores | 5 x 4 cores | 5 x 4 cores |
| B: rates | 3 cores each | 3 x 4 cores | 5 x 8 cores | 5 x 8 cores |
| C: 96 nodes | 24 x 3 and 72 x 2 cores | 3 x 4 cores | 10 x 8 cores | 10 x 8 cores |

The machines are virtual, on shared AMD EPYC hosts, with 4 GiB per core. Their speeds differ by up to a factor of two, and some
lose a fifth of their CPU time to other tenants. Their network is a software tunnel with a round trip of about 2 ms. It takes about
as much CPU time as a node does, which "server cores" excludes.

Every run used a new cluster with three replicas, synced disks and authentication. Consumers used the Java SDK, which
[compresses](../../docs/applications/subscriptions.md#compression) the JSON streams. Set-up A has the default settings. No run is left out. Rows marked * are of commit
`375d0f2`, on a second set of machines. The others are of `0a3a948`, which had no [warm-up](../../docs/operators/operations.md#warm-up) at a cluster's
first start. Every run with a verdict had 0 violations and no unverified record.

```sh
./callswitch init --switch-hosts "$SWITCHES" --sequencer-hosts "$SEQUENCERS" --gateway-hosts "$GATEWAYS" --allow-plaintext
./callswitch node --config data/switch-1/node.yaml     # likewise on every host
./callswitch bench --cluster data/cluster.json --workload shift-change --start-at "$TIME" \
  --partitions 5 --partition 1 --json 1.json           # likewise 2 to 5
./callswitch merge-results [1-5].json
```

### `shift-change`, and the cost of TLS

Set-up A, with 40,000 calls, 25,000 events/s, 500 transfers/s and 375,000 deliveries/s. Runs took 60 s, the unmarked ones
alternated, and none had an election. The limit is a p99 of 200 ms.

| | Seed | p50, ms | p99 | Transfers' p99 | Commands' p99 | First minute's p99 | Generator delay, p99 | Server cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plaintext | 1 | 19 | 42 | 56 | 35 | 186 | 5 | 21.6 |
| | 2 | 24 | 58 | 74 | 45 | 167 | 8 | 20.9 |
| | 3 | 19 | 49 | 71 | 47 | 180 | 5 | 21.2 |
| | 1* | 23 | 76 | 105 | 44 | 140 | 5 | 21.0 |
| TLS | 1 | 936 | **2,460** | 2,501 | 42 | 4,428 | 6 | 21.1 |
| | 2 | 20 | 54 | 73 | 52 | 312 | 10 | 22.4 |
| | 3 | 23 | 58 | 78 | 51 | 208 | 10 | 22.6 |
| | 1* | 21 | 55 | 74 | 39 | 182 | 8 | 22.4 |
| | 2* | 23 | 55 | 71 | 42 | 293 | 7 | 21.6 |
| | 3* | 25 | 61 | 75 | 40 | 168 | 8 | 22.7 |

TLS costs about 5% more server CPU. In its first run, other tenants took 41% of the CPU time of the feed leader's machine.
The feed's leadership did not yet leave a machine that was short of CPU, so every delivery was late.

In the marked runs, the median switch node had an RSS of 355 MiB, or 400 with TLS, and the largest 485. The largest gateway had 778 MiB.

### The other workloads

Set-up A, one run each but for `quiet`. The limit is a p99 of 200 ms in the worst consumer group.

| Workload | Deliveries/s | p50, ms | p99 | Server cores | Holds |
| --- | --- | --- | --- | --- | --- |
| `quiet`*, three seeds | 124-155 | 16-19 | 35, 34, 36 | 3.0-3.2 | Yes |
| `quiet` without the warm-up | 134 | 18 | **279** | 3.6 | No |
| `steady` | 74,000 | 13 | 29 | 12.7 | Yes |
| `desktops` | 401,000 | 35 | 106 | 21.9 | Yes |
| `broadcast` | 1,499,000 | 16 | 43 | 13.2 | Yes |

### Faults at the peak

Set-up A with the traffic of `shift-change`, one run each. Node faults came from outside `bench`, which ran with `--no-faults`: signals,
the drain API and a routing rule that drops the peer port's packets.

| Workload | Limit | Measured | Holds |
| --- | --- | --- | --- |
| `rolling-drain`, all 32 nodes | 60 s a drain | 0.2-0.6 s for a switch node with 2,030-3,210 calls; 1.0-1.1 s for a gateway | Yes |
| | Stall 1 s | 0.10-0.48 s; the whole run's p99 was 72 ms | Yes |
| `node-failure`, a switch node | Stall 3 s | Kill 0.30 s, pause 0.69 s, isolate 0.62 s | Yes |
| `node-failure`, the feed's leader | Stall 3 s | Kill 0.38 s, pause 0.87 s, isolate 0.72 s | Yes |
| `node-failure`, commands at the isolated node | `call_offline` in 2 s | One sent after 2 s got it at once. Four sent in the first 1.5 s got `outcome_unknown` after 1.8-1.9 s. | Yes |
| `slow-consumer` | Others' p99 200 ms | 50 ms; the slow consumer caught up in 8.4 s | Yes |
| | Memory flat | Gateways grew by 22-106 MiB and levelled off during the pause; one took 200 MiB more for the catch-up | Yes |
| `reconnect-storm` | All resume in 5 s; commands p99 200 ms | Stall 1.4 s; commands 37 ms | Yes |

`rolling-drain` had 50,000 calls, so that every switch node held over 2,000. A drain began every 14 s.

### Highest rate

Set-up B ran `shift-change` at several scales, with the settings for high rates. Each row is one run with
20 s of fill, 30 s of warm-up and 20 s measured. Bold marks the highest rate with a p99 under 200 ms.

| Switch nodes | Events/s | p50, ms | p99 | Transfers' p99 | Server cores | CPU per event, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | **50,000** | 56 | 183 | 259 | 11.7 | 234 |
| | 75,000 | | Overloaded | | | |
| 6 | **75,000** | 55 | 163 | 235 | 16.4 | 219 |
| | 100,000 | 111 | 628 | 831 | 18.6 | 185 |
| 12 | **100,000** | 48 | 117 | 151 | 23.6 | 236 |
| | 125,000 | 62 | 244 | 273 | 26.5 | 212 |
| 24 | **150,000** | 65 | 176 | 203 | 36.9 | 246 |
| | 175,000 | 154 | 1,242 | 1,267 | 39.6 | 226 |
| | 200,000 | | Overloaded | | | |

With 3 and 6 nodes, the limit is each switch node's core thread. With 12 and 24, the unfiltered streams fell behind first: the
filtered ones had a p99 of 149 ms at 125,000 events/s and 261 ms at 175,000. The overloaded runs were stopped before their verdicts.

### 96 switch nodes

Set-up C, run in the same way, holds ten times the calls, and its switch nodes save ten times the events. The feed does not deliver
that rate. None of these three rates had a p99 under 200 ms, and no lower one was tried.

| Calls | Events/s offered | Delivered | p50, ms | p99 | Commands' p99 | Server cores | CPU per offered event, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 242,000 | 150,000 | 150,000 | 264 | 914 | 120 | 78 | 521 |
| 336,000 | 200,000 | 157,000 | 10,900 | 14,000 | 134 | 86 | 432 |
| 414,000 | 250,000 | 177,000 | 15,000-16,000 | 18,400-20,200 | 150-407 | 93 | 372 |

The last row gives the range of eight generators, which found no violation. The other two were stopped before they wrote their results.

The limit is the feed's leader. With 4 cores, its core thread was running or waiting for a core 90% of the time. In each run one
other sequencer also fell over 10 s behind and installed a snapshot. Larger sequencers were not tried.

At 250,000 events/s a switch node had an RSS of up to 0.9 GiB and a gateway 3.5 GiB, with initial heaps of 0.75 and 3 GiB.
At 25,000 events/s, set-up A uses 850 µs per event.

## Five runs on a fixed schedule

The runs of `cb11d30` shared 29 core-hours with [an audit](audit.md#the-audit-of-cb11d30), which left them seven minutes. So they reused one cluster,
and each had a fixed start time. Two guesses were wrong:

- The schedule was sent 30 s after its base time, so the first run began 14-20 s late. The faults kept their times, and the two that slow the
  feed's leader fell before their measurements.
- A generator was given 17 s to finish one run and start the next. Four needed less and caught up. The fifth stayed 13-20 s behind the schedule, so it
  ended each run's calls after the others had connected. Their `live_calls` therefore says 32,000, while the nodes' `callswitch_owned_calls` added up to
  40,100-40,500. Its `quiet` result was not written before the machines were released.

A barrier between the runs would have avoided both.

## Larger runs on one machine

One run each of `ea3373d`, on the 32-core machine.

| Workload | Result | Server cores |
| --- | --- | --- |
| The consumers of `broadcast` with the traffic of `shift-change`, `--threads 20` | p99 36 ms at 7.5 million deliveries/s | 8.6 |
| `shift-change --nodes 24` | p50 12 ms, p99 39 ms | 18.3 |
| `shift-change --nodes 96 --scale 0.2` | p50 9.6 ms, p99 54 ms | 19.6 |

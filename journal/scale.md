# Scale on separate machines

The set-ups are those of `docs/performance-at-scale.md`. Each figure is one run. The hosts' noise moved the p99 by a factor of
five between equal runs, so only byte counts and CPU times separate the options.

## The feed leader's link

**Problem.** The leader sent each entry to 2 sequencers and 10 gateways. At 50,000 events/s that was 171-182 MB/s, all that its
link carries.

| Option | The leader's MB/s at 25,000 events/s | At 50,000 | Its core thread at 25,000 |
| --- | --- | --- | --- |
| Plain and direct | 85 | 171 | 40% |
| LZ4 for entries of 2 KiB or more | 68 | 130 | 41% |
| LZ4, and relays (chosen) | 44-61 | 72-76 | 41% |

LZ4 gains little because the generator's application data is random text. Relays alone were not measured.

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

# Slow relays

**Problem.** At 250,000 events/s, gateways had the feed after 39 ms at the median and 214 at p99 ([set 6](separate-machines.md#where-the-time-goes)). Each was in a chain of up to four
behind one follower, and inherited every pause above it. The leader looked once in 100 ms, and acted after 0.3-0.8 s. When all gateways were late, it put their copies on the voters,
which then sent 195-235 MB/s.

## Options

| Design | Verdict |
| --- | --- |
| Erasure coding: each gateway gets a part of an entry, and sends it to all others | Not built. It needs no detection, but 2,400 messages a second in and out for each of 16 gateways, on the threads and tunnels that are already the limit. |
| Learners hear of each other's progress, and pull from whoever is ahead | Not built. It reacts about 30 ms sooner, but no member knows the free capacity, and the announcements grow with the square of the gateways. |
| **The leader probes every 20 ms, and swaps a slow relay with a leaf** | Chosen. A probe's reply already has the learner's commit index, so no message changed, and release 0.3.0 takes part. |

One measure serves for a pause, a slow link and a slow sender: the number of the leader's samples that a member lacks, less the same number for its relay.
Learners now send two copies instead of one, so 12 gateways are two hops from a follower instead of three, and 24 are three instead of six. Half of them are leaves, where a slow one harms nobody.

## Results

| | Before | After |
| --- | --- | --- |
| Simulation: a paused relay's learners are up to date after | 450 ms, the test's bound | 100 ms |
| Simulation: a relay that pauses for 90 ms every 2 s delays them | Every time, by the old thresholds | Once |
| Separate machines, 250,000 events/s: until a gateway has the event, p50 / p99, ms | 39 / 214 | 21 / 71 |
| Copies from the leader, and from a follower, with a gateway at 50% steal time | | 2 and 2 |
| The feed's leader is killed: the p99 of those 5 s at the gateways, ms | 290-490, at 175,000 events/s | 143-265 |

**The rows of separate machines do not isolate the change.** They are single runs on different hosts, with 16 and 12 gateways and 96 and 32 switch nodes, and the second set was quieter.
On a set with a follower at 48% steal time, that follower relayed nothing, and gateways had 29 / 150, most of it from slow switch nodes.

## Wrong guesses

- With 250 ms on every hop, a relay needed longer to start than the timeout for a cut link. Two such timeouts put six learners on the leader. The second timeout is now four times as long.
- In the same test each relay in turn looked slower than the leaves, which nobody blames. The swaps' repeated entries added over a quarter to the voters' traffic, so swaps have a token bucket.
- A swap chose its leaf by score alone, and lags above 0.64 s looked equal. With 24 saturated gateways, leaves that were seconds behind became relays. All gateways but one were then 2-4 s behind a feed that kept its rate.
  A leaf must now be within 0.2 s of the relay that it replaces. A relay also served a late learner at only 31 MB/s, one read of 256 KiB at a time, and now reads 1 MiB. **Whether these two changes removed that lag was not measured.**
- With 4,000 streams on each gateway, a hop takes about 12 ms instead of 3, probably in the queue of the machine's tunnel. That delay is the same everywhere, so no swap removes it.

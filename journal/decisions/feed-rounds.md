# One entry of the feed for each round

**Problem.** The feed's leader proposed whatever arrived in a cycle. Each entry costs three syncs, about ten messages and wake-ups, and
30-60 writes to consumers on each gateway. Once the switch nodes' rounds were aligned, their publications still arrived apart, and so
became several entries. The gateways' `core` threads took as much CPU at 5,000 events/s as at 25,000.

## Method

Separate runs on the 8-core virtual machines differed by more than any of these changes: one build had medians of 10 and 27 ms. So a
temporary switch changed the variant every 3 s within one run of 180 s. A cell is the median of 15 slots for CPU, and of 30 seconds for
latency. Both runs had 0 violations. The latencies differ by less than their noise.

| Variant | Gateways' `core`, cores | Their delivery threads | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| *10,000 events/s and 3 consumers* | | | | |
| Propose on arrival | 0.599 | 0.299 | 5.0 | 14.4 |
| Wait up to a quarter of a round for the busy nodes | 0.496 | 0.253 | 5.7 | 15.7 |
| The same, without conditional commits | 0.535 | 0.258 | 5.4 | 15.3 |
| **Wait up to half a round** | 0.499 | 0.255 | 5.5 | 14.5 |
| *3,000 events/s and 300 consumers, on a slower machine* | | | | |
| Propose on arrival | 0.976 | 0.738 | 10.0 | 24.9 |
| A quarter of a round | 0.897 | 0.690 | 10.5 | 27.8 |
| The same, without conditional commits | 0.913 | 0.687 | 10.3 | 27.7 |
| **Half a round** | 0.860 | 0.659 | 10.0 | 25.7 |

Gathering saves 11-16% of those threads. The guess was far more, but a leader that syncs on its event loop already collects the input
that arrives meanwhile. A fixed timer was not built: it would delay a quiet feed, and would add its phase to every event. The one
timer that remains fires only when a busy node is late. It was not measured with 24 switch nodes.

## Conditional commits

With three voters, the leader and one follower are a majority. The leader therefore announces its own sync, and a follower commits
once its own has ended. That message replaces the commit message, and usually arrives while the follower syncs, so it saves a wake-up.
It gained 2-7% of the `core` threads, and no latency that could be measured on loopback. On separate machines it should save a voting
gateway most of a round trip; that was not measured. Learners gain nothing. `Leader` has the safety argument.

## Reading entries in place

Each replica parsed an entry into objects, checked it for unknown fields by reflection, decoded every join, and copied the events
twice. `WireFeedEntry` and `PublicationReader` now read the same format in place. In profiles on one machine, applying entries took 11 µs
an event on three replicas at 12,500 events/s before, and 2.2-2.4 at 25,000 after. That is 0.14 cores against 0.06, with the fewer entries
included.

## What remains

At 25,000 events/s, the feed's code is 3.2 of the 22-25 µs an event that the three `core` threads take. Writing and syncing the log takes
4.1, and socket calls 3.5. The rest is Netty, replication, forwarded commands and the hand-off to delivery.

## At 250,000 events/s

`bench feed` with 96 publishers and rounds of 9 ms ran twice, with all four replicas on one 8-core machine and one disk. Both times the leader
ordered the whole rate, with 1.8-2.0 µs an event on its `core` thread. The second run delivered all 9.2 million events in order, at a p99 of 53 ms.
In the first, the consumer was 2.3 s behind. That run then requested snapshots, and ended with an error because the gateway reported that it was
catching up. The cause was not found; an overloaded machine or disk is the guess.

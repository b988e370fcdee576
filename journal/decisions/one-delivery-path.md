# One delivery path

## Problem

Release 0.3.0 had two paths. Live streams shared one match and one rendering of each event. A stream that was behind scanned every page by its signatures and
wrote after each, so its cost grew with streams times pages. When 16 MiB of live events were pending, every stream moved to that path. A gateway that had
fallen behind therefore needed more capacity than it had had:

- After a feed outage of 10 s with 7,000 agent streams, 2,048 were still behind 81 s later on busy cores.
- 14,000 streams that connected at once put unrelated consumers 12-18 s behind.
- A consumer that was 3 s behind took 11-30 s beside 300 that were 90 s behind, because one priority reader served all applications.
- At 175,000 events/s, a gateway that lost a third of its CPU had a p99 of 23 s, and reported no delay.

## Decision

[Streams at nearby offsets form a group](../../docs/contributors/delivery.md), and the live fan-out is the last group. The options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is a lagging stream matched? | Each group has a filter index. | An inverted index in each page, which every stream searches. It costs streams times pages again, which is too much for the small live pages. |
| What makes a backlog cheaper? | A group collects each filter's events over several steps. | Larger steps. They delay the live group, and give an unfiltered socket megabytes at once. |
| For how long does it collect? | Until it has matched 16 KiB for each waiting filter, which costs as much as that write. This also bounds the pages that pending events keep in memory. | A fixed time or size, with which thousands of small groups could each hold megabytes |
| Which group reads? | Three policies in turn: nearest, sweep and by application | The sweep alone, which was the cause of the 11-30 s. The nearest alone [pulls readers apart](catch-up.md). |
| How does a large group join the live one? | Filter by filter, within the allowance, while the rest reads on | All at once, which is 4,700 writes in one cycle. Or all writes first, which may never end under dense filters. |
| Where are stored pages prepared? | On the loop's helpers, while it waits | On workers, ahead of the loop, which needs a copy of an index that changes |
| What is rendered? | Only selected events | Whole pages, as before |

This removed the compact pages, their cache of rendered events, the page summaries, the shared matchers, the scaling by the feed's rate and the catch-up workers. Signatures remain
for the barrier scanners and cursor searches, which read the pages of a group but match them alone.

## Results

The first run was on 32 virtual AMD EPYC cores with the generator, at the code of `6368a9ff`. It had 0 violations. The figures of 0.3.0 above are from a busy machine with 12 cores, so they are
no controlled comparison, and no change was measured alone.

| `backlog`, with one delivery thread on each gateway | Until every stream is live, ms | Live p99, ms | Limit of the hardware | Where the time goes |
| --- | --- | --- | --- | --- |
| Feed outage of 10 s | 4,190 | | About 0.6 s: 250,000 events at the feed's 500,000 a second | Events arrived at 87,000-108,000 a second. Their p99 was 11.6 s at the feed's commit and no higher at delivery, and no stream reconnected. So the wait is in publication from the shards' logs. |
| Half of a gateway's CPU for 20 s | 0 | 42 | 0 | The limiter's pauses. The median stayed at 8 ms. |
| 14,000 streams connect | 4,393 | 62 | About 1 s: 4,700 starts on a thread, at 0.2 ms | Not traced at full size. See the profile below. |

The three gateways used 3.9 cores: 2.0 for the delivery threads, 0.2 for their helpers, 0.9 for the core threads and 0.2 for metrics.

| Percent of a delivery thread's samples, on a starved machine | At 7,500 events/s, with 100 live streams | While 4,700 streams connect |
| --- | --- | --- |
| Writing events, nearly all in `send` | 51 | 10 |
| Matching and rendering | 22 | 12 |
| Accepting, parsing and closing connections, and reading acknowledgments | 11 | 46 |
| Starting streams, and timers | Under 5 | 18 |

A second run, at `5b83d0a9`, also had 0 violations. The outage took 2,827 ms and the CPU limit 0, with a p99 of 37 ms. **The 14,000 streams took 10,738 ms, against a limit of 5,000**, and
10,236 of them reconnected, where none had in the first run. The live p99 was 114 ms. In between, `max_starting_streams` had risen from 2,048 to 8,192, on the guess that a refusal only wastes
work. That was reverted, but the cause was not isolated, and the revert was not measured. One hypothesis is that thousands of lagging streams made a gateway degraded, so that it closed all its streams.

In two runs of `short-lag` on 20 cores, the consumer that was 3 s behind was live after 708 and 761 ms, and the live p99 was 42 and 35 ms. The 300 that were 90 s behind needed 15-23 s.
**The goals of 2 s, 50 ms and 0.2 s are missed.** Nothing here was run at 250,000 events/s or with 70,000 streams.

With one gateway, one URL and a tenth of a core for its delivery thread, 2,900 streams took about 50 s to return after a pause, under load. The listener's queue
held connections whose clients had already timed out, and each of those still costs an accept and a parse. That is open.

## What failed

- **A read could evict its own first page.** With an event larger than the cache, a group read the same offset forever. One of 200 simulation seeds found it.
- **Plain turns wasted reads.** The turn passed on while a group's read ran, and its pages could be evicted before its next one. A turn now lasts until its read is used.
- **A list that was sent to some streams grew** before the sinks framed it, if a merge was interrupted. It was found by reading, while looking for the cause of violations that
  turned out to be the load generator's.
- **One live step a cycle** limited the live group to 512 KiB a cycle, which is less than 250,000 events/s once accepts make a cycle last 7 ms. This was computed, and not observed.
- **No latency samples on a gateway with no stream** emptied the console's chart. Only those of a replica that is catching up are left out now.

## Health and balance

- A gateway was never slow beside neighbors that were 75% busy. A delivery thread is that busy long before its limit, because it writes less often when it is short of time.
  That rule now applies only to the delay of requests.
- The length of a backlog says nothing about the gateway, since a consumer may ask for yesterday. So only its growth counts, when all lagging groups together read less than the feed adds,
  and only if a tenth of the streams lag. Otherwise one slow replay could evacuate each gateway in turn.
- The latency metric uses the owner's clock, estimated from heartbeats and half of the round trip. The cluster's median clock would understate it by a one-way delay between sites.
- Behind round robin, one closed stream in N reaches an idle gateway, and the others return. The balancer saw that as a failure, and waited four times as long. It now closes N times as many,
  and judges a round by what the targets gained. With five gateways and 150 streams behind haproxy, a restarted gateway had 18 after 17 s in one run. Before, it had 2 and 5 after 40 s.

[Storms of streams](stream-storms.md) continues this.

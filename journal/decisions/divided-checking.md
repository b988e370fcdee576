# Dividing the checking among generators

## Problem

Each generator read and parsed the whole feed, to check its own calls and to know what its filtered consumers had to get. At 250,000 events/s that
is 150 MB/s and about two cores for each generator, whatever its share of the traffic. `outsourcer` needs at least five generators for its file descriptors, but has only three
consumers of the whole feed, so every further one would also have added load that the workload does not have.

## Options

| Division | Why not |
| --- | --- |
| By shard, or by subscription partition | Nearly every join has sources in two divisions, so the checkers would exchange the calls' state. A desktop's events are in every shard, so each checker would need every filter, and every delivery would be sent to another process. |
| By the creator of a call, with the whole feed (the earlier design) | No join crosses divisions, but a filtered consumer gets the calls of all creators. |
| **By queue** | Chosen. A generator has some queues, with their calls, agents, desktops and applications. |

With queues, a generator's consumers match only its own calls. Its checker reads one extra stream, the *reference*, which is filtered by those queues.
Joins still cross shards and owners as before, since a consultation's shard does not depend on its queue.

The reference is itself a product of the server's filters, so it cannot be the only witness. Two checks close that gap:

- The generator knows each command and signal that was confirmed, and a call's sequence has no gap. That finds every omission but one of a whole call that the generator did not create.
- Each checker keeps a digest of the offsets and contents of every division that it sees. `merge-results` requires a generator's digest of its own events to equal that of
  every generator that read the whole feed. Those also check that no two divisions use one call id. If none of them ran for long enough, the merge fails.

`ReferenceTest` and `FeedCoverageTest` plant an omission, a foreign event, altered content and a join before its source. In a run of four generators at scale 0.04, the three with a reference
each read 183,000 of 738,000 events, and the digests agreed. **The gain on separate machines was not measured.** At that scale, all four used 0.4 cores, mostly for idle streams.

The workloads without companies still read the whole feed in each generator. They have ten unfiltered consumers, and consumers by type, so their generators need it anyway.

## 25 subscriptions a second

A generator that subscribed while others already sent traffic created only 25 subscriptions a second. The guess was a slow path in the feed. The cause was in the checker:
it registered a filter only after all subscriptions existed, and then matched it against the 65,536 events of its replay window, for 30-40 ms on one thread.
What was older than that window stayed unverified.

The checker now follows each filter from its head, before the subscription is created, and skips ahead to the subscription's first offset.

| 2,291 subscriptions beside 10,000 events/s, with 0.3.0's servers, all on 4 busy cores | Until all are connected | Unverified deliveries |
| --- | --- | --- |
| Before, one run | 65 s | 253,318 |
| After, two runs | 10.2 s, 7.7 s | 0 |

## The workload's choices

| Choice | Reason |
| --- | --- |
| A company's applications are in proportion to its size, like its calls | An event then has 26 applications on average. With 75 in each company it would have 7.5, which is the easier reading. |
| A transfer is an activity of a conversation, and not the end of a flow | Ten times the arrivals of a flow would raise the transfers only minutes later, after the conversations. |
| Each application has its own token and client | Quotas and fairness go by application, and each real client has its own health checks. |
| `--scale` multiplies the applications | At scale 0.03, 3,000 nearly idle clients overloaded four cores, and reached the limit of 20,000 file descriptors. Each probes its gateway several times a second. |

Two faults showed on the way:

- A hundred concurrent `POST /v1/tokens` through several nodes failed with `outcome_unknown` after 5 s. Each node proposes one change at a time by compare-and-set, so by reading, the nodes starve each other.
  `bench` now creates tokens one at a time, about 30 a second. The controller is unchanged.
- At the file descriptor limit, the Java SDK closed a channel that had no event loop. That threw, and the stream never reconnected, so `bench` hung.

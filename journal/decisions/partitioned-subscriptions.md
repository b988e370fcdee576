# Partitioned subscriptions

## Problem

A subscription had one consumer. One handler therefore limited its rate, and two instances superseded each other in a loop. Partitions must
keep causal order at 250,000 events/s and 5,000 joins/s, run on different gateways, and cost other streams nothing.

## What a join waits for

The rejected options were estimated, not built.

| Option | Result |
| --- | --- |
| The source's partition acknowledges the offset before the join | Needs no state. But every join then waits for the other partition's previous join. With 625 joins/s in each of 8 partitions, that is at least 625 sequential round trips a second, of 5 ms or more each. |
| Hold back only the join's descendants | Nothing blocks, but a partition is no longer in offset order, so an application cannot store one offset for it. |
| Store the source's last offset in the join | Right only with no filter. The feed would have to read every event, and stored events would lack it. |
| **Each gateway derives the last matching offset of the source's lineage** | Waits form chains only if a source's last event is less than a round trip old. |

Dependencies pass through joins and splits that the filter omits, up to the lineage's next matching event. So a partition with no matching
events needs no consumer, and an omitted join blocks nothing by itself. The gateway of the source's partition derives the same barrier and sends
`ack_request`, so gateways exchange no messages. The acknowledgment returns through the feed's log, without the usual 20 ms of batching. It covers
all that the consumer has processed, so later joins with older sources do not wait at all.

A partition is a nested `SubscriptionState`, and the outer one has the lowest cursor. Retention, quotas, metrics and the data of 0.1.0 needed no change.

## Cost

`shift-change` ran on one machine with 8 cores, which it nearly fills. Its 10 unfiltered subscriptions got 8 causal partitions each.

The first run collapsed: a p99 of 3,250 ms with 64 handoffs, at 7.05 cores in all. The next had 77 ms. I had guessed 50 ns an event for each
subscription's map of last offsets. A profile showed 250 ns, and 9% of a gateway, which would be most of a delivery thread at ten times the rate. Unfiltered
subscriptions have equal dependencies, so `LiveJoins` now finds them once for a thread. The checker's rule had similar cache misses, and now uses hashed ids.

Alternating runs of 30 s after both changes, which were not measured separately:

| | p99 of the unfiltered group, ms | Server cores |
| --- | --- | --- |
| 8 partitions, 80 streams | 87, 68, 54 | 4.32, 4.34, 4.32 |
| 1 partition, 10 streams | 49, 31, 31 | 4.10, 4.12, 3.99 |

A second workload only creates, bridges and ends calls, at 2,000 joins/s. Each row is one run, with both consumers in it.

| Time from the source's confirmation to the join | p99 of 8 causal partitions, ms | p99 of one whole stream, ms | Server cores |
| --- | --- | --- | --- |
| 300 ms | 21 | 21 | 3.38 |
| 20 ms | 52 | 39 | 4.13 |
| 0 ms | 27 | 23 | 4.20 |

At 5,000 joins/s the machine was saturated, and commands had a p99 of 21 s. The partitions were no later than the whole stream, with no violation.

In `node-failure` at scale 0.4, a paused and an isolated gateway stalled causal partitions for 2,458 and 2,146 ms, but other groups for at most 860.
The Java SDK waited 1.6 s before it resent a posted acknowledgment elsewhere, and every partition waited with it. With 0.4 s, one run had 1,556 and 934 ms.
The first still misses the workload's limit of 1,500 ms. Its last stream reconnected after 1,266 ms, and a subscription waits for its slowest partition.

## Sharing partitions

Every instance connects to every partition as a standby, so there is no membership protocol and the SDKs hold no balancing logic. A standby
claims a partition of the instance with the most, if that has at least two more. The holder finishes, acknowledges and disconnects. The feed's log
decides between claims and between connects. The cost is instances times partitions connections, which is why the limit is 64.

A gateway reports a closed connection after 300 ms, so that a consumer that changes gateways keeps its partition. After it has closed a stream
itself, it waits 5 s.

Three processes shared 8 causal partitions, at about 600 events/s. These are the longest gaps in any partition, in ms.

| Event | TypeScript | Java |
| --- | --- | --- |
| None | 205 | 192 |
| `kill -9` of an instance, four times | 428-486 | 380-495 |
| A new instance, four times; no event was repeated | 244-300 | 230-255 |
| `SIGSTOP` of an instance | 5,061 | 5,086 |
| `kill -9` of a gateway; no event was repeated | 303 | 292 |

The worst kill of an earlier run, before the following fix, took 606 ms.

A frozen instance first cost up to 10.4 s. It lost its partitions after 5 s, and its standby connections, which were still open, then claimed
others. The simulation had passed, because it checks only that delivery resumes. Gateways now close an instance's standbys after 3 s without its acknowledgments.

The simulation catches a barrier that passes without an acknowledgment at its second seed.

## The billing example

A timeout for idle transactions would still stall the other instances for that long. One statement holds no lock while it waits for its client.

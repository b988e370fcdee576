# Routing around cut links

**Problem.** On separate machines, a feed leader that was cut from the switch nodes delivered nothing, and joins between two owners waited for as long as their link
was cut. Only publication had a fallback: an owner that missed the feed's leader for a second gave away its shards. It needed a partner with a working link.

## Where to route

| Option | Verdict |
| --- | --- |
| A fallback in each protocol | Not built. Five protocols would need one, and heartbeats would still call the peer dead. |
| Inside the TCP transport | Not built. The simulation would run other code, or none. |
| **A `Network` that wraps the direct one** | Chosen. A healthy node pays one hash lookup for each received batch, none for a sent one, and a counter for each peer and tick. |

## Detection

A probe whenever a message goes unanswered would add two messages to nearly every join on 96 nodes, where a pair has about one a second. Hints from each protocol's resend timer cost
nothing, but come after 500 ms. Instead each link learns its longest recent gap, and is probed only when it exceeds that. `RoutedNetworkTest` counts no routing message in 20 healthy seconds.
The price is that a link with only slow heartbeats is suspected after their interval: 0.5 s on 24 nodes and 1.2 s on 96.

One end suffices to notice a cut in one direction, because its relayed probe tells the other end to use the same relay. That request is sent only after the relay has answered and the direct
link still has not. Otherwise a node that resumes from a pause would find old requests from every peer.

## Order

`Network` allows reordering, but a cut TCP connection can deliver its buffer seconds later. Routes therefore have versions, and a receiver drops what arrives over an older one. Dropping is wrong for the return to
the direct link, which would then cost a resend timeout. So the sender holds its messages for one round trip through the relay.

That rule caused the one bug that got past the tests. A node lost its disk while it was relayed. Its old process's last payload arrived after the new connection, so its peers dropped direct messages again, and the new
process knew no members and ignored their probes. It now answers any direct probe.

## Authentication

The relay names the origin, and only members take part. An end-to-end MAC would add nothing, since all nodes share one secret. A trunk cannot use the channel.

## What stayed

The feed's relay tree divides bandwidth, and its report of a silent relay also covers a relay that has compacted the next entry. Trunks keep their own relays, because they are not members.

## Results

In half of the simulated runs without a damaged disk, the progress phase now keeps one node's links cut: one, some or all but one, each in either direction or both.
[Gray failures](gray-failures.md#results) has the stalls on real processes.

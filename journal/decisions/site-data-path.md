# The data path across sites

[Before](three-sites-baseline.md), an action crossed up to seven long links in series, and the p99 of `three-sites` was 247-254 ms against the required 160.
Each change below acts on a commit where it first becomes known.

## Results

`./callswitch bench --workload three-sites --duration 20` on 32 virtual AMD EPYC cores, with nine switch nodes and three gateways. The last two columns alternated, three runs each,
and show the range. The first is the baseline's, from another machine of that kind. No run had a violation or an election.

| Worst site, ms | Before | Calls owned where they start (1) | With 2, 3 and 4 | Required; goal |
| --- | --- | --- | --- | --- |
| p50 | 115-119 | 97-98 | 66-67 | 80; 60 |
| p99 | 247-254 | 205-211 | 136-137 | 160; 110 |
| Transfers' p50 | 203-231 | 163 | 114-116 | |
| Transfers' p99 | 291-318 | 258-266 | 175-182 | 200; 140 |
| Command to confirmation, p50; p99 | 76; 208 | 47; 165-168 | 47; 131-132 | |
| Bytes between sites' servers for each event | 1,900 | 1,912-1,915 | 1,726-1,733 | 1,800; 1,000 |
| Server cores | 3.9-5.0 | 4.6-4.7 | 5.1-5.2 | |

Changes 2 and 4 were not timed apart, but they act on different stages. Only 2 shortens the time from an event's creation to its delivery, which fell from 81; 145 to 53; 75.
Only 4 shortens a confirmation, whose p99 fell by 35 ms. Change 3 has no effect here, since every gateway is a voter.
In the simulation, with two more gateways in the west, it delivered a western event there after 46-49 ms instead of 77-80.

## Where the time goes now

| Step, for a consumer in central | Median, ms | Of which the network |
| --- | --- | --- |
| To the owner, and until the event exists | About 5 | 0, or 15-35 for the tenth of the calls with random ids |
| To the follower in central, and its sync | About 24 | 15 from the east, 22 from the west; 30 for central's own commit |
| The feed's commit, as its leader learns it | About 35 | 30 |
| Delivery | 2-3 | 0 |
| Measured in all | 66 | 45-60 |

These are differences between percentiles, so they are approximate. The servers use 5 of 32 cores. The leader's own site is now the slowest, because the other two learn of the feed's
commit without a return trip. The slowest 1% are presumably transfers, which are 2% of the actions and wait one more round trip. A shard's commit takes 40 ms where the network needs 30 to 45;
rounds and two syncs are the rest. What stands between these figures and the goals is that rest, at each of three commits, and calls whose ids the application chose.

The bytes are two copies of each shard entry and two of each feed entry, uncompressed at this rate. The goal needs compression on long links.

## The loss of a site

One run of `site-loss` at the full load on 32 cores had no violation, and missed three figures. It took 8.5 server cores. These are the worst site's figures, in ms.

| Fault | Stall with east; central; west lost | p99 from 3 s on | Stall at the return |
| --- | --- | --- | --- |
| Kill | 877; 672; 428 | 175; 241; 139 | 696 |
| Partition | **2,212**; 1,507; 1,376 | 180; 240; 155 | 627 |
| Outbound cut | 1,425; 1,516; 1,417 | 179; 242; 154 | 514 |
| Flapping | 1,475; 1,819; 1,409 | **365**; **651**; 179 | 510 |
| Drain | 782; 557; 481 | 159; 189; 145 | 610 |
| Required | 2,000, or 1,000 for a drain | 300 | 1,000 |

With central lost, the p99 had been 358-401. None of the misses is diagnosed. The east's partition had 83 elections for 64 shards, so some groups needed a second one. Each flapping had about 100,
so a site may win some back while it is connected. The 651 ms are of central's own consumers; the others had 224.

One run with 70% of the traffic in the east, at `--nodes 3 --scale 0.03` on three busy cores, had no violation either.

| Fault | Stall | p99 from 3 s on, with east; central; west lost | Stall at the return |
| --- | --- | --- | --- |
| Kill | 1,057 | 206; 287; 158 | 778 |
| Partition | 1,540 | 206; 276; 159 | 444 |
| Outbound cut | 1,524 | 206; 270; 182 | 492 |
| Flapping | 1,516 | **510**; 272; 210 | 444 |
| Drain | 721 | 249; 230; 174 | 379 |

Its one miss is in the east's own consumers. One of their 101 streams reconnected 8.7 s into that fault, so it was on the flapping gateway again; I did not find out why.
Nothing here shortened the detection of a silent loss, which is most of its stall.

## 1. Own a call where it starts

A request id must select one shard from any node, so the client searches for an id. The server lists the shards to use, which keeps the policy out of both SDKs.
A site that owns under half of its share is not preferred, or its first returned shards would get all of its calls.

With 2 of 9 nodes killed, a third of the new calls had failed after 30 s. With ids from the SDK, none of 2,000 did, and the slowest took 1.8 s (one run, three cores).
An id that the application chose still waits for its shard.

A node refuses a request for an offline shard after 1.7 s. The Java SDK starts a further attempt every 400 ms, so one was always open, and the TypeScript SDK ended each after 1 s,
with an unknown outcome. Neither could ever have replaced an id. Both now wait for the open attempts once they know that the shard is offline.

## 2. Publish from the follower in the feed leader's site

| The owner | Problem |
| --- | --- |
| Sends everything too | Saves no bytes |
| Sends nothing, and resends after a timeout | A slow follower, which a majority used to hide, would delay events by that timeout |
| Decides by round trips whether to send | It cannot know that it has a follower there that keeps up |
| **Sends each index, once the feed has seen eight entries first from a follower** | Chosen. The index arrives a round trip after the follower's copy. If that is missing, the cost is one more round trip, once. |

A follower that the feed has once missed stays ahead of it: its next entry always arrives before the owner's earlier one. So it keeps 128 KiB of entries to resend.

## 3. Each site's voter serves its gateways

Relays existed for high rates. A distant learner now prefers a source in its own site at any rate.

## 4. Vote from the follower in the coordinator's site

The first design sent the participant's *proposed* state with the lock's proposal, and let the coordinator's site confirm the commit. That needs the last event index and the inherited outcomes of a
state that nobody has applied. But the vote is a function of the state at the lock's entry, which the follower has anyway. So it applies the lock and sends the owner's own vote, and the coordinator is unchanged.

## Planted bugs

500 random seeds did not expose a follower that publishes before the owner's sync, since the owner must lose an unsynced entry while the only other copy is away.
Each of the three bugs therefore has a scenario with fixed faults. So the random simulation is weak evidence for these paths.

## Compression of long links

Each entry crosses two long links in each of two logs: 1,730 bytes an event, and 1,900 with TLS on separate machines. A batch has only a few events, so each connection is one Zstandard stream
(level 1, a window of 256 KiB, flushed with each batch). That also covers requests, joins, catch-up and snapshots, which a change of the entries' format would not. Independent frames were not measured.

With TLS on one machine, `three-sites` then sent 797 bytes an event, below the goal of 1,000, with a p99 of 125 and 126 ms. Those runs took 9.7 and 9.9 server cores. Earlier ones without TLS took 5.1-5.2,
and `site-loss` took 8.5 before and 9.3 after. No pair of runs differs in the compression alone, so its cost is not known.

## A link that is short of bandwidth

One run each of `three-sites` at `--scale 0.1 --nodes 3` on five busy cores, with the east-central link limited to 22 Mbit/s (scaled) for 25 s, about two thirds of its traffic. The limit slows clients too.

| Slowest action that was scheduled in second, s | 0-4 | 4-8 | 8-12 | 12-16 | 16-20 | 20-24 |
| --- | --- | --- | --- | --- | --- | --- |
| Relays only for an inactive link | 9.0 | 5.5 | 9.8 | 7.9 | 4.1 | 3.5 |
| Relays for a congested link too | 6.9 | 5.7 | 2.8 | 1.0 | 0.9 | 0.8 |

A congested link keeps delivering, so pairs of nodes left it only by chance, and returned after a second, because an unused link answers promptly. A probe now times each busy distant link,
and a route that left for congestion stays away for 20 s. Only a node of a third site may relay it.

The first 8 s remain. The east's gateway was judged degraded within 2 s, and its consumers then used the same link to reach another. With all links of the west limited to 10 Mbit/s,
before this change, its calls waited for the whole fault, and 56 groups elected new leaders. Its clients have no other path then.

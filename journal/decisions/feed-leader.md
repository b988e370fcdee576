# The feed's leader: events or ranges

**Problem.** Every event passes through one leader. With 96 switch nodes it ordered 177,000 of 250,000 events/s, and a follower that fell behind
never caught up. Ten times the size needs 500,000 events/s of capacity, a dozen or more gateways, and a failover under 3 s.

**Result.** Events still pass through the leader. Ordering only ranges removes the load from its link, but costs every replica the leader's
socket work, and lost on separate machines.

## The two designs

| Design | How it works |
| --- | --- |
| **Events** | Owners send to the leader. Three workers compress its entries to 122 bytes an event. It sends two copies, and a tree of relays serves the gateways. |
| Ranges (`296e8a68`, with `bench feed --ranges`) | Owners send to every replica. An append names ranges of their publications. A follower rebuilds the whole entry before it appends it, and fetches a missing publication from the leader. |

Rebuilding before the append gives "a range commits only once a majority has synced its bytes" with no second sync and no change to Raft's safety
argument. Only the mock owners sent to every replica, so the simulation did not cover that design.

## Method

`bench feed --cluster` ran on three sequencers of 8 cores, eight gateways of 4 and eight generators of 4, each a virtual machine that sends 110-130 MB/s.
The 96 mock owners each sent a message every 5 ms. On each gateway, eight consumers checked one call in 200. Latency is that of one generator's worst
consumer. Cores are a whole machine's, with its network tunnel. Machines differed by up to a factor of 2. Each cell is one run.

| | Events | Ranges |
| --- | --- | --- |
| *125,000 events/s* | | |
| The usual second's p50; its maximum, ms | 14-19; 25-45 | 20-30; 40-110 |
| The same follower's cores | 1.7, with relaying | 3.1 |
| Twelve owners are lost; a voter is killed | No visible stall | No visible stall |
| That voter catches up, from its first connection | 8 s | 14 s |
| The leader is killed: the longest latency | 0.34 s | 2.1 s |
| The leader loses power | Not run | 1.1 s, and then 1.5-3 s for 20 s |
| *250,000 events/s* | | |
| The leader's MB/s, in and out | 69, 63 | 69, 46-108 |
| A gateway's MB/s in; its cores | 31; 1.5-2.4 | 70-110; saturated |
| p50; p99, ms | 22; 151 | Over 11,000 |
| The leader is killed, two runs | 0.31 s, 0.26 s | Not run |
| The leader loses power, two runs | 0.94 s, 1.09 s | Not run |

The guess was that ranges would win here, as they do in the skeleton. But each replica then reads 19,000 small messages a second, stores plain events in its log
and compresses them itself. A replica that falls behind needs whole entries again, at twice the size, and that load lands on the leader. Compression by the owners
and fewer copies would have helped; neither changes the number of messages, which is owners times replicas.

## 500,000 events/s

On one 32-core machine the feed delivered 500,000 events/s at a p50 of 10.5 ms and a p99 of 43 ms, on 6.5 cores for four replicas. Killing the leader then stalled it
for 381 ms. One call in 100 was checked. The four replicas and the generator saturate 8 cores near 320,000.

On the separate machines the leader ordered 488,000, with 137 MB/s in, 125 out and its core thread 80% busy. The links were full, and the consumers of the
4-core gateways fell 25 s behind. **So on these links, 250,000 events/s has a factor of two in hand and no more.** Sending the second voter its copy through the first
would only move the two copies to that voter.

## What the faults showed

| Finding | Change |
| --- | --- |
| A follower compacted its log every second. As a new leader it sent snapshots to replicas that were slightly behind, and a gateway served nothing for 4 s. | The log keeps 2 s behind a snapshot. |
| A replica that copies a gap drops entries, and by the code drew a new window of 8 MiB after each probe. | Its reply says that it refuses entries. |
| A voter that returned from a pause relayed while it was 5 s behind. | A replica relays only while it keeps up. |
| Two relays with steal time received on time and sent late. Their learners stayed 200-400 ms behind, and the tree only swapped those. | A second late learner demotes the relay. A gateway relays at half of the rate. |
| At the size cap, every replica started a replay on four threads, whose step copied 100 MB. A voter missed its heartbeats, and the leader fell to 164,000 events/s. | A step has a bounded number of events, and one thread tries first. The leader then kept the rate. |

After a pause of 15 s at 250,000 events/s, a voter copied 115 MB/s and had caught up 22 s later. After a power loss it copied all 10.7 million events and
had caught up 30 s after it connected. That was the slowest machine, which applies 350,000-490,000 events/s.

Three later runs without a slow checkpoint had a p99 of 392, 170 and 194 ms. The first had the two slow relays, and only the last had the rule against them, so the
gain of that rule is shown only in simulated tests.

Learners now sync every 20 ms instead of after each entry, since no commit waits for them. The gain of that alone was not measured.

## The whole switch at 250,000 events/s

**The rate holds, but the p99 misses 200 ms.** The machines were 24 switch nodes of 3 cores, three sequencers of 6, ten gateways of 8 and ten generators of 8.
They had 404,000 calls, 5,000 cross-node transfers/s and 300 consumers. Each row is one run of 25-45 s, with 0 violations on 46-50 server cores.

| Change from the previous row | Worst group's p99, ms | Observation |
| --- | --- | --- |
| Fixed heaps, and an `overload_delay` of 10 s | 2,329 | With growing heaps, the rate had fallen to 50,000 for 16 s. The generators' heaps are the likely cause. |
| A switch node and then the feed's leader are killed | 1,057 | On the eight fast generators, the first kill was not visible, and the longest latency was 0.51 s. |
| No faults, the default `overload_delay`, two other generators | 3,101 | In these three runs, one or two slow generators could not keep up with their unfiltered streams. |
| **Two faster generators, and CUBIC** | **252** | The p50 was 46 and the maximum 421. Consumers by queue and by agent had 184 and 177. |
| A follower relays to three gateways instead of two | 315 | Reverted. One gateway lost 0.75 cores to steal time, so the run is inconclusive. |

The usual second has a p99 of 70-110 ms, and every few seconds a part of the relay tree has 150-350. No server had a safepoint over 20 ms, and no sequencer's or gateway's
core thread stalled for 70 ms. In the last run, one follower's traffic paused three times for 80-115 ms, as did that of the gateways below it. The cause was not found.
A gateway has a single source, so it inherits every such pause above it.

## What remains

Replays of 400,000 live calls are too heavy for a gateway of 4 cores at 250,000 events/s. With a size cap of 2 GB, its consumers were up to 3 s late during
a checkpoint. Snapshots no longer fail, but took 8-23 s, and the SDK's retries started a replay on several gateways, whose consumers were up to 5 s late. Following the feed
on four threads after a snapshot was tried, and removed because it kept those gateways saturated.

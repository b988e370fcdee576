# Release 0.4.0 on separate machines

**Result.** Three regions hold their latencies. The shards and the feed carry 250,000 events/s, but no run above 25,000 had a p99 under 200 ms at its consumers.
`outsourcer` collapses in the gateways at full size.

## Questions

Sites, shard loops, rounds that follow the load and the one delivery path had run on one machine only. It has no network of 2 ms, no slow hosts and no room for 96 switch nodes.

1. Does `three-sites` hold its limits on 24 switch nodes, with TLS and real delays?
2. What are the p50 and the server cores of `shift-change` there, against 0.3.0?
3. What saturates first at ten times the size, and how long is the stall after a kill? How much of the tail is due to slow relays, and to one connection's throughput?
4. Does `outsourcer` run, with 70,000 streams and 3,000 applications, and at what scale does it hold?
5. Do `site-loss` and `backlog` hold their limits there?

## Method

Virtual machines on shared hosts, with TLS and a new cluster for each run. The hosts withheld 2-19% of the median switch machine's time ("steal"), and up to 60% of the worst one's.
The network is a software tunnel on the machines' own cores. Stages are timed from an event's creation, on clocks that were set to one machine's, except on the first set.
Latencies are p50 / p99 in ms. **The code changed between the sets of machines**, which are numbered in order.

| Size | Switch nodes | Sequencers | Gateways | Generators |
| --- | --- | --- | --- | --- |
| Small | 24 x 3 cores | 3 x 4 | 5 x 4, or 6 in three sites | 6 x 4-6 |
| Large, with compressed streams and initial heaps of 1 and 5 GiB | 96 x 3 (2 in sets 2 and 4) | 3 x 6-8 | 10-16 x 8 | 10-16 x 8 |

From set 6 on, the machines used CUBIC instead of BBR, and the ten generators of `shift-change` were the least loaded of 12 or 16 machines.
All results that the generators wrote had 0 violations, except for the void runs under "Mistakes".

## Three sites

| Set, seed | Measured, s | Worst site | Transfers' p99 | Server cores | Note |
| --- | --- | --- | --- | --- | --- |
| 1, 101 | 30 | 99 / 349 | 451 | 13.9 | Each generator timed only its own site, with the other site's steps across the long link. 32-45% steal on two sequencers. |
| 3, 102 | 30 | 68 / 137 | 179 | 14.1 | With `--delay-clients`, like those below. Uneven starts left 34,000 calls on average. |
| 6, 104 | 60 | 64 / **270** | **290** | 14.1 | One generator had 40% steal, and a p99 of 980. The others had 125-144. |
| 6, 105 | 25 | 74 / 142 | 183 | 14.3 | |
| 6, 106 | 25 | 67 / 140 | 192 | 14.3 | Two generators had 35% steal. |

The network alone allows 45 ms. Servers sent **1,900 bytes between sites for each event**, with TLS, against the limit of 1,800: 31 MB/s for the shards and 17 for the feed.
The first method measured a different thing from `bench` on one machine, so generators can now stand outside the sites and delay their own links.

## `shift-change` on 24 switch nodes

| Set | Servers | Latency | Server cores | Steal of the median switch node |
| --- | --- | --- | --- | --- |
| 1 | 0.4.0, rounds of 3 ms | 29 / 120 | 13.9 | 19% |
| 1 | 0.3.0, 12 ms | 36 / 93 | 10.5 | 13% |
| 1 | 0.4.0, 6 ms | 29 / 90 | 12.2 | 12% |
| 3 | 0.4.0, 3 ms | 16 / 67 | 13.2 | 3% |

Each is one run. **No run met both 19 ms and 11 cores.** In set 3, a switch node synced 517 times and sent 2,400 messages a second for 1,040 events, and the compilers took 1.4 cores in all.

## Where the time goes

| Stage | Least possible | Small, set 3 | Three sites, seed 104 | 250,000/s, 10 gateways, set 5 | 16 gateways, set 6 |
| --- | --- | --- | --- | --- | --- |
| To the shard's commit | 3: a round trip and a sync | 2.8 / 19 | 37 / 63 | 4.6 / 26 | 4.1 / 20 |
| Until a gateway has it | 8: three round trips and two syncs | 10.5 / 39 | 47 / 75 | 20 / 186 | 39 / 214 |
| Until it is written to streams | 8 | 11.5 / 42 | 48 / 75 | 46 / 7,100 | 42 / 244 |
| Action to a filtered consumer | 10 | 16 / 57 | | | 63 / 245 |
| To an unfiltered one | 10 | 16 / 67 | | | 107 / 14,200 |

Percent of the time in set 6 at 250,000 events/s, as median / p90 / highest machine:

| | Switch | Feed's leader | Other sequencers, highest | Gateway | Generator |
| --- | --- | --- | --- | --- | --- |
| Own code | 11 / 14 / 18 | 16 | 9 | 25 / 31 / 32 | 34 / 43 / 43 |
| Own system calls | 3 / 4 / 6 | 6 | 6 | 4 / 5 / 7 | 5 / 7 / 7 |
| Tunnel, interrupts and sampler | 19 / 24 / 26 | 20 | 14 | 8 / 10 / 11 | 22 / 23 / 23 |
| Waiting for the disk | 1 / 1 / 2 | 1 | 2 | 1 / 1 / 1 | 0 |
| Stolen | 3 / 15 / 48 | 8 | 30 | 1 / 15 / 17 | 3 / 15 / 15 |
| Idle | 64 / 72 / 78 | 49 | 50 | 59 / 65 / 67 | 39 / 45 / 45 |
| Main thread, running | 34 / 43 / 53 | 52 | 45 | 43 / 58 / 64 | 50 / 62 / 62 |
| MB/s in; out, median | 3.5; 4.2 | 80; 70 | 35; 69 | 34; 72 | 62; 11 |

No server thread is saturated. The last events are late for two reasons:

- **Relays.** Both followers had 18-36% steal, and every gateway is behind one of them, in chains of four. The first gateway of a chain had a median of 21-33 ms, and the last one 33-70.
- **Unfiltered streams.** Each is 40 MB/s on one connection, into a generator whose tunnel also carries 25,000 actions a second. Most were limited by the receiver's window for 32-60% of the time.
  Those that fell behind during the cold start had round trips of 38-77 ms, and hardly caught up. The four generators that kept up had a p99 of 252-322.

## Ten times the size

| Set | Change | Events/s | Limit |
| --- | --- | --- | --- |
| 2 | The code before this work | 230,000 | Seconds of delay. Sequencers' core threads spent 30-55% of the time in syncs. Attaching a profiler probably caused the election that began the collapse. |
| 4 | Syncs off those threads; two action threads in each generator | 175,000 | The old admission refused 143,000 attempts a second, while the median switch node's thread was 36% busy. |
| 5 | Admission at each owner; switch nodes of 3 cores | 250,000 | Balancing moved 30-50 streams at a time between healthy gateways. The p99 was 4-41 s. |
| 6 | 16 gateways; CUBIC | 250,000 | See above |
| 7 | 12 gateways; fewer moves; three copies from each follower | 250,000 | Seven generators finished. Their filtered groups had a p99 of 440-1,200, with both kills. |
| 7 | The same at scale 7 | 175,000 | Nine finished. Filtered groups had 300-1,100, and one switch node with 54% steal caused 4 elections. |

No run measured for more than 75 s, and none isolates a change. In set 7, the longest latency on six generators was 0.5-0.6 s after a switch node's kill, and **3.7-5.5 s** after that of the feed's leader.
It had been 2.4-2.8 s just before, with no fault, and three sampled gateways had the feed with a p99 under 0.4 s. So the cause is probably in delivery; it was not found.

## `outsourcer`

| Set | Set-up | Result |
| --- | --- | --- |
| 4 | | Its tokens [timed out](many-subscriptions.md#tokens). |
| 5 | 10 gateways with 2 delivery threads | Those were 65-80% busy at 27,000 events/s, and saturated at 110,000. No verdict. |
| 6 | 16 gateways with 4 | A p99 of 110-140 ms at 46,000 events/s. At 250,000, gateways' core threads ran for 40% of the time and waited for a core for 35%, so they relayed late. Gateways closed their streams, and 30 s after the traffic almost none was live. No verdict. |
| 7 | Scale 0.4, 12 gateways with 4 | 100,000 events/s and 29,200 streams, with 0 violations. Desktops 44 / 576, applications 43 / 389, unfiltered 55 / 3,615. Nine of twelve generators were over 20 ms late. |

When relays fall behind, their learners return to the voters, which then sent 195-235 MB/s. That spreads one gateway's overload to all.

## Faults on 24 switch nodes

`backlog-external` and a `site-loss` with four kinds of faults and a drain each passed their checks once in set 5. Their longest latencies were 2.5-5.8 s and 6.6-9.5 s, by generator.
The figures of each fault were lost. A partition took 2-3 s to apply, so the second range does not measure the product.

## What was not built

| Design | Why not |
| --- | --- |
| Owners compress, and the leader reads no event | The leader's core thread is 45-52% busy at 250,000 events/s. In its profile, 46% is reading 8,000 small publications a second, 16% applying and 12% sending. Reading those sockets on other threads should gain more. |
| A learner fetches late entries from a second source | A slow voter delays half of the gateways, so the other would need 200 MB/s or more. Leaves of the other subtree have spare bandwidth, and are the next thing to try. |
| Three copies from each follower ("Let the feed's followers relay to more gateways") | Built and removed. Its one run had 24 / 227 until a gateway has the event, which is between the runs with 10 and 16 gateways. |

## Mistakes

- Three alternating pairs with 0.3.0 ran on a fixed schedule, [as once before](scale.md#five-runs-on-a-fixed-schedule). Generators started 11-16 s late, so the script killed and erased the servers during each run.
  Those runs report violations, and are void. Only the first one's timing was examined.
- Kafka had 2 s or more at p99 in four runs over the same links. With 15 consumers its leader needed more bandwidth than a tunnel has. The two runs with three consumers were not diagnosed, and overlapped the void runs.
  **There is no valid comparison.**
- Set 5's machines were released before the generators' files had been copied.

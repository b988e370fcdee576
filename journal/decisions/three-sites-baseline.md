# Three sites, before the data path knew of them

These are the figures that the redesign for sites starts from. The servers were those of `d84f43da`: the data path of 0.3.0, with site labels that spread the replicas.
Clients and trunks sent to a call's owner, which was in a random site. A site was drained by draining its nodes at once.
The machine had 32 virtual AMD EPYC cores, and ran nine switch nodes, three gateways, the generator and the [relays](sites-on-one-machine.md).

## No fault

`./callswitch bench --workload three-sites --duration 40`, with the seeds 1, 2 and 3. Each had 24,900 events/s, no violation and no election.

| Worst group, ms | Seed 1 | Seed 2 | Seed 3 | Required |
| --- | --- | --- | --- | --- |
| East: p50; p99 | 119; 250 | 113; 240 | 110; 235 | 80; 160 |
| Central | 100; 254 | 97; 227 | 95; 221 | |
| West | 118; 253 | 117; 251 | 115; 247 | |
| Transfers in the worst site | 231; 318 | 207; 295 | 203; 291 | p99 200 |
| Command to confirmation | 76; 208 | 76; 207 | 74; 204 | |
| Bytes between sites' servers for each event | 1,898 | 1,899 | 1,902 | 1,800 |
| Server cores | 5.0 | 4.6 | 3.9 | |

The host made the virtual cores wait for 3-8% of the time. On 24 separate switch nodes, with clients that used any site, the [profile](profile-of-0.3.0.md#three-sites) had 154; 275 and 2,800 bytes.
Synced Kafka had 194; 284 over the same links, in [one run of a first tuning](sites-on-one-machine.md#kafka-over-the-same-links).

## Where the time goes

Any design needs 45 ms for the worst pair of sites, and about 80 for a transfer. The stages come from the nodes' histograms. A step is a difference
between percentiles, so it is approximate. Consumers in central were 15-20 ms ahead of the others, from which I infer that it led the feed.

| Step | Median, ms | Of which the network | Total so far, p50; p99 |
| --- | --- | --- | --- |
| From the client to the owner, and the wait for its round | About 20 | 0, 15, 22 or 35; median 15 | |
| The shard's commit | 41-43 | 30, or 45 for an owner in the west | 42; 73 from the event's creation |
| To the feed's leader, its commit, and on to the gateways | 44-46 | 0-22, then 30, then 0-22 | 88; 148 from the event's creation |
| Filtering and writing to the streams | 2-3 | 0 | 90; 149 from the event's creation |
| The whole action, by the consumers' site | 95-119 | | p99 221-254 |
| A transfer's join, in addition | About 90 | Up to four more long links | 183-231; 271-318 |

The servers used 4 to 5 of 32 cores, and the generator was 2 ms late at p99. So the time is spent waiting for long links in series, and cheaper code will not change it.
The p99 of the whole action is 100 ms above that from the event's creation. Transfers are 2% of the actions and wait that long before their event exists, so they probably make up most of the slowest 1%.
East-central and east-west each carried 780 bytes for each event, and central-west 345.

## The loss of a site

`./callswitch bench --workload site-loss` takes 5 minutes. The seeds 1 and 3 had no violation, error or unfinished action. **The run with seed 2 has no result:** it was stopped after 7 minutes,
during which the host withheld about a third of the machine, and its logs were not kept. I cannot exclude a fault of the product there.

| Fault; worst site's consumers, ms | Stall, seed 1 | Seed 3 | Required | p99 from 3 s on, with east; central; west lost (worse run) | Stall at the return (worse run) |
| --- | --- | --- | --- | --- | --- |
| Kill | 893 | 872 | 2,000 | 272; 373; 201 | 901 |
| Partition | 1,655 | **3,654** | 2,000 | 266; 401; 213 | 709 |
| Outbound cut | 1,810 | 1,901 | 2,000 | 287; 365; 217 | 655 |
| Flapping every 2 s | 1,704 | 1,942 | 2,000 | 259; 358; 481 | 688 |
| Drain | 786 | 692 | 1,000 | 248; 313; 216 | 750 |
| Required | | | | 300 | 1,000 |

Each loss caused 63 to 82 elections, and a drain none. Killed nodes were ready 7-8 s after their restart.

What these runs show, none of it investigated further:

1. A silent loss stalls for about twice as long as a kill, so about 0.8 s is detection.
2. The stall of 3.7 s hit only the west's consumers, while central was partitioned. The other sites had 1.6 s. That points to the failover of streams or of the west's gateway, and not to an election.
3. With central lost, the p99 is 300-400 ms in every kind of fault, because every commit then takes 70 ms.
4. While the west flapped, its own consumers had a p99 of 480 ms in both runs, and the others 170-180. Presumably streams returned to a gateway that was about to be cut off again.
5. Each fault reconnected 100 to 250 of the 300 consumers, although a site has 100, and the last did so up to 6.6 s after its start.
6. Every return stalls for 0.5-0.9 s, against a maximum of 0.34 s with no fault. The goal is 0.3.
7. `faults[].catch_up_ms` covered each fault's whole remaining period, so it means nothing until the usual latency is lower.

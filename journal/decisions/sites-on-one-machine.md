# Sites on one machine, and in the simulation

The data path was about to be redesigned for three regions, and the only way to put distance between nodes was to rent machines.
Nothing tested a cluster with round trips above a millisecond for longer than a fault. The results are in [three-sites-baseline](three-sites-baseline.md).

## The simulation

Every fourth seed has three sites. The choice depends on the seed's number and not on a random draw, and seeds without sites
draw no site fault, so the other three quarters replayed exactly as before.

- A site's link has its own cuts, which are counted. With the flags of the machines' links, the end of any node's fault would have healed part of a site's.
- Before the lasting fault of a site, the run waits until every group has a majority without any one site. An earlier fault can move two voters
  into one site, whose loss then rightly stops that group. The wait is a check too.
- The trunk's machine moves out of the lost site, since nothing can confirm the signals of a trunk that reaches only a minority.

Seeds 1 to 800, of which 200 have sites, passed on the first attempt. That says less than it seems to: progress has a simulated minute,
so a flapping link passes even if work advances only while it is up. No bound on a stall is checked there. Clients have delays, but no cuts.

## Delaying real processes

| Option | Verdict |
| --- | --- |
| `tc netem` on loopback | Not tried. It needs privileges, and a filter for each pair of sites. |
| A delay queue in the nodes' transport | Not tried. It puts a test hook on the data path, and does not cover the SDKs or Kafka. |
| The TCP relays that already cut and slow single nodes | Chosen. Each dialer gets its own address for a node of another site. |

The relays had a thread for each target port, which would be 24 for 12 nodes. They now share a quarter of the cores. I did not measure the earlier arrangement.
A probe passes a byte through a relay of each link during the measurement, on the same threads, so every result states the delay that it really had.

| At the full load on 32 cores, five runs | |
| --- | --- |
| Round trip above the configured one: p50; p99; maximum, ms | 0.5-0.9; 3.6-6.7; 7-31 |
| CPU of the relays' threads, cores | 1.3-1.8 without faults, 1.9-2.1 with them |
| Traffic between servers, MB/s | 47. The 70 of the earlier profile were not reached, and not tested. |

The probe's own two wake-ups are included. The p99 was no better on a host with no contention, and I did not find its cause. The relays share the generator's JVM,
so its collector is the first suspect. Against a goal of 110 ms over three long links in series, that tail will matter; a process of their own is the next thing to try.

## What a fault and a workload mean

- **A cut separates a site's servers,** also from other sites' clients. The site's own clients keep their links, because the workload requires that they fail over.
- **A one-way cut leaves the other direction open for good.** Real TCP would soon stop that too, for lack of acknowledgments. The lasting asymmetry is the harder case for failure detection.
- **A consultation in another site runs on that site's trunk and application.** The session passes to that site's generator thread for those steps.
  Choosing only a request id that hashes to another site would have been simpler, but would send the consultation's five actions over a long link, about 6% of all actions,
  which would decide the p99. A generator on a separate machine has no other choice, and so reports a conservative figure.
- **A group's part in each site is a group of its own.** The headline, the limits and `merge-results` then take the worst site with no further rule.
- **A site's stall is split at the repair,** because the loss and the return have different limits.

## Kafka over the same links

Kafka advertises one address for each listener, so each broker has a listener for each site, and uses its own site's to dial the others. The leader is in central.

| Tuning | p50; p99 in the worst site, ms |
| --- | --- |
| **A tenth of the load, 4 busy cores, one run each** | |
| One producer for each site, one request in flight | 181; 262 |
| The same, with consumers that read from their own site's replica | 242; 324 |
| Eight producers for each site; with the nearest replica too | 224; 377, and 268; 426 |
| Five requests in flight, with the nearest replica | 778; 944 |
| **The full load, 32 cores** | |
| One producer for each site, three runs | It fell behind, at 21,000 of 25,000 events/s |
| Three producers for each site, one run | 194; 284 |
| **The full load, 4 cores of an overloaded machine, two runs each** | |
| Three producers for each site | p99 996 and 5,353 |
| One producer for each site, with batches of 8 MB | p99 409 and 446 |

I had expected the nearest replica to win. Presumably a follower learns of the commit only with its next fetch. My second mistake was to choose the tuning at a tenth of the load:
a producer sends one batch of 512 KiB for each round trip and commit, which is too little for the site with half of the traffic.
`kafka-synced-sites` has three producers, the only tuning that was measured on quiet cores and kept up. It has little headroom, and large batches may well beat it there,
so 284 ms is an upper bound on Kafka's best. Measure both before claiming a ratio.

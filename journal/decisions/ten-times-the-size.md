# Ten times the size on shared hosts

## Questions for separate machines

1. At 250,000 events/s, does a tree that [replaces slow relays](slow-relays.md) lower the gateways' p99?
2. Is an unfiltered stream limited by its gateway, its connection or its consumer's machine?
3. How many gateways does `outsourcer` need, and what saturates first then? Do its 73,000 streams connect, now that a client probes only four gateways?
4. Is the memory flat once closed calls expire?
5. On the final code: do the large workloads, `three-sites`, a site's loss and `backlog` hold their limits, and how do Kafka and 0.3.0 compare?

# Slow relays

## Questions for separate machines

1. At 250,000 events/s, does a tree that replaces slow relays within 100 ms lower the gateways' p99, on the same machines?
2. Is an unfiltered stream limited by its gateway, its connection or its consumer's machine?
3. How many gateways does `outsourcer` need, and what saturates first then?
4. Is the memory flat once closed calls expire?
5. On the final code: do the large workloads, `three-sites`, a site's loss and `backlog` hold their limits, and how do Kafka and 0.3.0 compare?
6. Which tuning gives Kafka its lowest p99 over the three sites?

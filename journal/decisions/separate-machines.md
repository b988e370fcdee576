# Release 0.4.0 on separate machines

## Questions

Sites, shard loops, rounds that follow the load and the one delivery path had run on one machine only. It has no network of 3 ms, no slow hosts and no room for 96 switch nodes.

1. Does `three-sites` hold its limits on 24 switch nodes, with TLS and real delays? Where does its time go?
2. What are the p50 and the server cores of `shift-change` on 24 switch nodes, against 0.3.0, and with which round interval?
3. What saturates first at `shift-change --scale 10` on 96 switch nodes? How long is the stall when a switch node or the feed's leader is killed?
4. Does `outsourcer` run at all, with 70,000 streams and 3,000 applications?
5. With syncs off the sequencers' core threads, how much of the tail is due to slow relays?
6. Do `site-loss` and `backlog` hold their limits there? Does admission at each owner accept ten times the peak on noisy hosts?
7. Is one connection's throughput the limit of an unfiltered stream at 250,000 events/s? Do 16 gateways with four delivery threads carry `outsourcer`?

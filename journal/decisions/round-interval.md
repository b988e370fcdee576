# The cost of a round on 24 nodes

**Problem.** 24 switch nodes, 3 sequencers and 5 gateways took 15.7 cores at the peak, against a target of 10. A switch node there has about
1,000 events a second, so a round of 3 ms had three.

## Where the CPU went

Six switch nodes on separate 2-core machines ran the same load per node. Runs of one build differ by up to 15%, with the hosts' other tenants.

| Part | Share of a node's 408 µs per event |
| --- | --- |
| The sync. On this ext4, which has no journal, it is three requests: the data, the inode and the flush. | 17% |
| Socket calls and waits | 17% |
| Java code and the rest of the core thread, with a flat profile | 51% |
| Compilers, 52-72 s after the start | 12% |

| Interval | Switch µs per event | p50; p99, ms |
| --- | --- | --- |
| 3 ms | 408, 408 | 18.6; 41 and 18.8; 40 |
| 6 ms, between those two | 342 | 20.0; 41 |
| 6 ms, on quieter hosts | 322 | 12.9; 26 |
| 9 ms, right after it | 272 | 14.3; 27 |

So round trips do hide a longer interval, contrary to `adaptive-rounds.md`. The lagging consumers of that entry appeared in none of the runs below.

## Design

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Signal | 30 consecutive echoes of at least 0.5 ms. The least round trip was 0.67 ms between the test machines. | Few events per round, which would slow a small cluster on a fast network |
| Who decides | The clock's reference node, by the majority of its peers | Each set of replicas, as before. The feed then gathers rounds of different lengths. |

## 24+3+5 nodes

Five generators each measure the servers and their own consumers. Cores are the median of their five figures. No run had a violation.

| Build | Server cores | p99 of the median; the worst generator, ms |
| --- | --- | --- |
| 9 ms | 11.2 | 42 at the first generator |
| 12 ms | 10.3 | 52; 57 |
| Also periodic scrapes from one generator instead of five, and later work in other modules | 9.5, 9.3 | 43; 44 and 43; 44 |
| **Also a join's lock synced by one follower, not two** | 9.3, 9.2, 9.3 | 45; 71, 42; 53 and 43; 44 |
| The floor, twice | 4.2 in the first | 42; 60 and 40; 128 |

The last change removed 12% of the syncs, and its CPU gain is within the noise. The largest RSS was 569 MiB for a switch node and 1,232 for a gateway.
The median rose from about 20 ms to 25, against the floor's 16. Operators who prefer latency set `threads.round_interval`.

## Wrong guesses

Different nodes of one run had different options, which rotated between runs.

| Guess | Result |
| --- | --- |
| Lower compile thresholds finish the compilers' work before the measurement | With a tenth or a thirtieth of the defaults, rarer code took its place. The sum of the compilers and the core thread stayed within 5%. |
| C1 alone is cheaper where caches are cold anyway | 362 µs, against 335 with both compilers |
| G1 with a 16 MiB young generation keeps allocation in the cache | No gain, and pauses of 3-7 ms for 1 MB of survivors. With `AlwaysPreTouch`, gateways grew to several GiB and stalled for seconds. |
| Huge pages for compiled code | 290 µs against 285 |

# The latency of a round on one machine

**Problem.** `shift-change` on 3+3 nodes had a p99 of 13.3 ms, against a target of 9.5. **The runs below missed it: 11.5-12.1 ms on 3.4-3.7 cores** on a quiet host,
and 11.8-16.1 ms on a busy one. They had a temporary trace of each core thread's rounds, frames and syncs. Each figure is one run of 15 s on 32 cores.

## One round

| Step | Median, ms after the round's nominal start | p99 |
| --- | --- | --- |
| Input is read and executed | 0.5 | 3.2 |
| The peers' entries and locks have arrived | 1.0 | 3.7 |
| The events are synced and published | 1.6 | 4.2 |

The feed's commit and the delivery each add about 1 ms to the median. Transfers are about 3.5% of the actions and take one more round, so the overall p99 is near
their 70th percentile. It is 9-10 ms even in the best seconds. Rounds of 2.5 ms gave 11.8 ms against 13.2 in the run before.

## Changes

Their gains in p99 were not measured separately, because runs differ by more.

| Stall | Change |
| --- | --- |
| All timers of all nodes fired together, and delayed one round in 33 by 1-3 ms. A snapshot's capture took about 1 ms. | `RoundGaps` runs each after a different round's output. |
| A scrape ran its collectors, which are never compiled, in one task of up to 19 ms | Slices of 0.15 ms. The warm-up scrapes too. |
| ZGC's three warm-up cycles came as late as 35 s after the start | A low soft limit ends them within about a second. |
| Snapshots took 4 µs per event | A longer log after a large snapshot: 1.6 µs |
| A fifth of the core thread's Java samples were not optimized | A quarter of C2's thresholds. With huge pages, a quarter of all thresholds gave 3.38 cores against 3.70. |

## Designs that lost

| Design | Result |
| --- | --- |
| One frame and one record for all shards, with their state in arrays | Not built. Six shards instead of 192 bound its gain: 9 µs of 148 per event, and 0.2 ms of the median. |
| Voters report their syncs straight to the feed | Not built. The step that it removes takes 0.2 ms here. |
| A second sync for joins' decisions | Not built. Nearly every round has a join, so it would cost about as much as halving the interval. |
| More inlining | The compilers took 8 µs more, and the core threads 4 less. |
| A twenty-fifth of C2's thresholds | The compilers took 4 µs more than with a quarter. |
| Short time slices for the event loops (`c6019bde`) | No gain on 32 cores, nor in six alternating pairs on 8. |

The last was a wrong guess at the largest unexplained stall: 1-3% of the gateways' syncs take over 2 ms, against 0.2% of the switch nodes' on the same disk.
About a third overlap a write of the event store, the history or a snapshot.

On a saturated 8-core machine, rounds of 6 ms gave a p99 of 29, 30, 74 and 64 ms, where 3 ms gave 26, 44, 83 and 1,074. An interval that grows under
saturation is untried.

## The cost at a restart

`cluster-crash` at scale 0.5 saturates 8 cores. Commands recovered in 33 s with neither the longer log nor the lower thresholds, in 30 s with the log alone,
in 36 s with the thresholds alone, and in 29 s with both. The noise hides any cost there. It was not measured on a machine with idle cores.

# Simulating replication

`FaultSimulation` runs five nodes and three groups on the real storage, with 90 random faults per seed and up to three lost
or restored disks. After each third it heals all nodes but one and requires progress. At the end every group must be idle.

## What it found

No seed has violated a safety invariant. Both bugs were stalls that only the partial healing exposes.

| Frequency | Bug | Fix |
| --- | --- | --- |
| 3 of 99 seeds | A leader sent no entries on a connection that stayed congested, while its heartbeats passed and kept it elected. | One small append may always be in flight. |
| 1 of 699 seeds | A leader that had to leave transferred to a voter that could not campaign. Each timeout started the next attempt, so proposals never resumed. | A backoff per target, and trying the other voters. |

## What it can find

Each bug was planted in a copy of one class, and run on seeds from 1.

| Planted bug | Failing seeds |
| --- | --- |
| A vote ignores the candidate's log | 12 of 14 |
| Two votes in one term | 12 of 48 |
| A follower commits beyond the matched prefix | 10 of 100 |
| No witness check | 6 of 100 |
| A follower acknowledges before its sync | 5 of 100 |
| The leader counts itself before its sync | 5 of 100 |
| A read without a majority | 0 of 100 |
| Committing an earlier term's entry by counting replicas | 0 of 100 |

Random faults rarely reach the last two: check-quorum deposes a stale leader at about the time its successor is elected, and a
new leader's first entry follows the old ones within a round trip. `LogReplicationTest` has a scenario for each, which fails
with the bug planted.

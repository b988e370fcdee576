# Bounded inheritance of request ids

## Problem

Release 0.1.0 passed 15 minutes of a lineage's successes to every successor. A party that left a conference took the conference's
outcomes into its next join. At 20 joins/s between four conferences, unrelated calls had a p99 of 113 s after 7 minutes. One call that
was transferred 11,900 times exhausted the heap, and the join of a call with a million commands stalled the cluster for 17 s.

## Decision

Each source passes on its latest 160 outcomes. The contract is 128: stored times have a resolution of a second, so the order of two
sources' outcomes within one second is unknown, and the other 32 allow for that. For what is dropped, the lineage keeps the newest UUIDv7
time of each application. A long outcome log folds its older ids into those times as it grows, so a join reads only its tail.
An outcome with a UUIDv7 grew from 20 to 30 bytes.

A closed call is stored for 15 minutes and must still answer a resend. The churn above keeps 54,000 of them. The sizes are estimates.

| What a closed call keeps | Result |
| --- | --- |
| Its whole inheritance | Over 400 MB a replica |
| Nothing | A resend of a command that succeeded would get `call_ended`, which promises that it had no effect |
| References into a table of the shard | Small for conferences. A chain of transfers visits all shards, so nothing is shared and each outcome becomes an object. |
| **A 4-byte hash of each outcome**, with the pointers to its ancestors | About 55 MB. Only a matching hash visits ancestors, at most 640. |

## Exceptions to the 410

- With one newest time for each application, a single id dated next year would make a lineage expire every later command of that
  application, `hangup` too. Ids that are over 1 s ahead therefore form a separate range with a lower bound.
- A busy conference drops outcomes within seconds. A first attempt that a failover delayed would get 410, although the conference's own
  log proves that it never ran there. So commands to conferences do not count against a conference id.
- One range for each group was not enough. Two ids, 2 s and 30 days ahead, gave a range that covered the present, and so did one id
  from a time when all clocks were ahead. A group now has up to four ranges, and merges across the smallest gap.

## Long-lived conferences

A conference id first kept its own outcomes for as long as it lived. That added 0.8 MiB a minute under the churn, and would end in
429 for good. Beyond the latest 64 KiB, they now expire after the lifetime of request ids.

The feed keeps one edge for each join or split in the ancestry of a live call, because a filter may name any ancestor.

| Option | Result |
| --- | --- |
| Limit the depth or the age | Rejected: a stream that names an older ancestor would silently receive nothing after a reconnect |
| Group ancestors by their live descendants | Rejected: transfers link thousands of agents' calls, and the sets become quadratic |
| **Pack each edge of an earlier segment into 48 bytes** | Exact, but not flat: by calculation, 166 MB a day under the churn |

## Measurements

One run each of the audit's slow tests, with three switch nodes and three gateways on one machine of 4 cores. The latency is that of
another application's call, from a command to its event. There was no election.

| Load | p99 | Maximum | `shard_memory_bytes` |
| --- | --- | --- | --- |
| 13,000 transfers of one call | 31 ms | 62 ms | 148 MiB |
| A million commands to one call, then its join | 124 ms | 390 ms | 122 MiB |
| Conference churn, each of the first 7 minutes | 15-19 ms | 38 ms | 5.2 MiB more each minute, before any call expires |

Two churn runs of 20 minutes, on different machines, had no election. Closed calls start to expire in minute 15.

| Conference outcomes | `shard_memory_bytes` at minutes 15 and 20 | p99 in minute 20 | Highest p99 of a minute |
| --- | --- | --- | --- |
| Kept | 78 and 82 MiB | 18 ms | 121 ms, with 27% steal time in minutes 8-16 |
| Expiring | 79 and 79 MiB | 7 ms | 43 ms, beside other clusters |

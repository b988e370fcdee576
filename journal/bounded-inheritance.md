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

## What still grows

A conference id keeps its own outcomes for as long as it lives, which is the documented scope. The feed keeps one edge for each join or
split in the ancestry of a live call, because a filter may name any ancestor. Neither adds to the cost of a join.

## Measurements

One run each of the audit's slow tests, with three switch nodes and three gateways on one machine of 4 cores. The latency is that of
another application's call, from a command to its event. There was no election.

| Load | p99 | Maximum | `shard_memory_bytes` |
| --- | --- | --- | --- |
| 13,000 transfers of one call | 31 ms | 62 ms | 148 MiB |
| A million commands to one call, then its join | 124 ms | 390 ms | 122 MiB |
| Conference churn, each of the first 7 minutes | 15-19 ms | 38 ms | 5.2 MiB more each minute, before any call expires |

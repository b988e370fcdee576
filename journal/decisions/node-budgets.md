# Memory and backlog budgets of a switch node

## Problem

All limits were per shard, and none counted the calls' states. 50,000 calls with 32 KiB of attributes crashed nodes with a 2 GiB heap.
699,000 rejections on one call filled its shard's limit for every other call. The backlog limits of 192 shards added up to 24 GiB.

| Option | Result |
| --- | --- |
| Divide the node's budget equally between its replicas | Needs no message, but leaves 4 MiB to each of 192 shards, which one busy conference exceeds |
| A fixed share for each application | Wastes the budget with one application, and protects nothing with many |
| **A limit that is a multiple of the free budget** | The largest application is refused first, and some memory always stays free. Switches share packet buffers this way. |

A follower cannot refuse a committed entry. While a node would refuse anything, it therefore tells the owner of each of its shards every
tick. Usage is sampled once a tick, and a follower applies late, so an application can overshoot its limit by that much traffic.

Charging a call to its creator would refuse the router when another application fills the attributes. A counter for each application
in each call costs too much, so a call holds one weighted majority vote, in 8 bytes.

The figure is an estimate from encoded sizes. An active call's state counts twice, since a captured snapshot copies it and waits for the
feed. An outcome log over 64 KiB counts four times, for its index and its encoded snapshot.

The limit on outcomes now applies to one call or conference. 32 MiB holds a million successes with UUIDv7s.

## Measurements

One run each of `heavy-calls.test.ts`, with six nodes on one machine of 4 cores and heaps of 2 GiB. There was no election.

| Load | Refused with 429 | Another application's p99 and maximum | `shard_memory_bytes` | Largest resident set |
| --- | --- | --- | --- | --- |
| 50,000 calls with 32 KiB of attributes | 41,252 | 321 and 553 ms | 552 MiB | 1,065 MiB |
| 700,000 invalid commands to one call | 394,891 | 126 and 217 ms | 128 MiB | 510 MiB |

Another run of the first load, on 8 cores with a load average near 40, refused the same number and had a maximum of 654 ms. It failed,
because 64 shards changed their owner.

## Elections while the heap grows

The first guesses were snapshot captures and a late rebalancing. Both were wrong. A flight recording showed the core thread waiting, up to
281 ms at a time, for ZGC to commit a medium page of 32 MB, which large frames and snapshots need. These runs shared 8 cores with other clusters.

| Heap | Elections | Another application's maximum | Longest wait for a safepoint |
| --- | --- | --- | --- |
| Default | 1 | 702 ms | 215 ms |
| Default | 64 | 337 ms | 178 ms |
| `-Xms2g` | 0 | 162 ms | 12 ms |

## Limits that a node's budget does not give

- 24 switch nodes together accept about 3 GB of call states, and every replica of the feed holds them all. A replica that sends a checkpoint
  has two more copies, so `max_live_call_memory` is under a fifth of the recommended gateway's 4 GiB heap. Each switch node enforces the share of its
  replicas, which needs no message from the feed. With a limit of 96 MiB, one application got 2,064 calls of 32 KiB, which is two thirds of it.
- A node asks all others about each silent trunk twice a second, and searches all its calls at that trunk's timeout. Calls with unique trunk
  names would make that quadratic, so a node admits 32 trunks that have never connected. Three nodes accepted 96 of 1,000 such calls.

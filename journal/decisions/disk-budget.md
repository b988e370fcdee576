# The disk budget

## Problem

On 31d7896 the feed wrote until a write failed. All replicas hold the same events, so all stopped together, and each restart failed at its first
write. A lower cap needs a committed entry and a checkpoint, which need space. Separately, the default cap of 64 GiB held 20 hours at 5,000 events/s.

## Options

| Option | Result |
| --- | --- |
| Expire the oldest events when free space is low | Delivery continues, but another program's log file could erase unacknowledged bills. Not built. |
| Derive the cap from the smallest disk | Adding one small gateway would erase history. Not built. |
| Keep a ballast file | Another program takes the space once it is released, and every first start writes it. Not built. |
| Refuse at a reserve, and derive the cap from a majority of the voters | Chosen. Events wait in the shards, and nothing is lost. |

The default of 25% stayed, since the nodes of a local cluster share one disk. Only the 64 GiB went.

A replica below half of its reserve appends nothing, so it cannot read a new floor from the log. The leader sends it the floor directly, and it applies
`max_event_storage` by itself in case there is no leader. Its segments may end at other offsets than the leader's, so it can answer 410 for up to one segment above the floor.

Sampling every 250 ms was not enough: in `FullDiskTest`, a replica that was catching up filled its reserve between two samples. Near the reserve, the interval is
now 10 ms. The first version of that test also left too little room for the write-ahead log's spare segments, so the replica stayed exhausted with no events stored.

## Measured

Three gateways shared a tmpfs of 1,200 MiB with 796 MiB free, so the reserve was 150 MiB. Commands carried 40 KB each.

| Step | Result |
| --- | --- |
| Fill | The feed refused events at 148 MiB free. The next 1,094 commands succeeded, the slowest in 0.11 s. |
| `max_event_storage` to 64 MiB | The feed resumed after 2.4 s, and reached 6,074 events for 6,074 commands |
| Another program takes every byte for 7 s, with little traffic | Calls were created, and no node exited. A restarted node waited for space. |

No leadership was won by election during the run.

## Failed syncs

After a failed sync, Linux marks the pages clean. A restart read them, synced nothing and let the log compact. The simulated disk kept such pages dirty, which hid the fault;
it now loses them at a power loss unless they are written again. `FailedSyncTest` then lost all of its 2,808 events. Recovery rewrites the last 8 MiB and the last block, which
bounds what can be unsynced.

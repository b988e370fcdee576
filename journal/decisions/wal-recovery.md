# Recovering and compacting a shared log

## Problem

Up to 194 groups share one log. Old segments must go even when one group is idle, or when the feed is down and no shard may
take a snapshot. Recovery must then rebuild each log from whatever segments remain, and must tell a torn tail from
corruption: the first is harmless, and the second loses acknowledged data.

## Freeing segments

| Option | Against |
| --- | --- |
| Only ask the group for a snapshot | A shard cannot compact what the feed has not taken, so one of them would pin the whole log |
| Rewrite live entries into a second log | Two logs to order and to recover, and a rewrite that can be interrupted |
| **Append live entries again to the same log** | A group's records are no longer in index order on disk |

Copying starts only when the log exceeds twice its live entries. So a backlog that is all live is never copied, and copying
is paid for by at least as much garbage.

## Replay

Replaying appends, truncations and copies in order needs a log with temporary holes, since a copy can precede nothing and
follow its successors. Instead a batch ends with the resulting state of each group that changed, and each segment starts with
that of all groups. The newest segment then gives every index range, and a second pass takes the last record of each index.
A copy needs no record type of its own, and an index with no record proves that a file is lost.

## Torn or corrupt

| Option | Against |
| --- | --- |
| The first bad checksum ends the log | Silently drops everything after one flipped bit |
| A torn batch contains a sector of zeros | Not true in a recycled file |
| Sync the body, then the header | Doubles the latency |
| **Each header names the last synced batch** | Says nothing about the last batch |

On an idle node the last batch would stay unprotected for days, so an empty batch follows after 200 to 400 ms of silence. A
busy node never writes one. A test flips a bit in every byte before that seal and requires a quarantine each time.

A new process continues in a new segment. Overwriting a torn tail could, after a second power loss, mix the sectors of two
batches with the same number.

## Evidence

`CrashRecoveryTest` compares the storage with a model over 10 boots per seed, with crashes inside writes and inside recovery.
Seeds 0 to 19,999 pass. To see whether it can fail, one safeguard at a time was removed:

| Removed | First failing seed |
| --- | --- |
| The sync of a batch | 0 |
| The directory sync of a snapshot; of a segment | 0; 0 |
| The location in a header's checksum | 0 |
| Waiting for the sync before releasing a segment | 1 |
| Syncing the last batch again during recovery | 2 |
| Waiting for the sync before deleting the old snapshot | 30 |

A simulated worker runs its task in one step, so a crash at a random time would never fall between a write and its sync.
The kernel therefore runs a random prefix of each worker's disk operations when it stops a process.

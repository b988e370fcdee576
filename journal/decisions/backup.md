# Backup and restore

**Problem.** The only backup was a copy of every data directory. Copies of a running cluster have different ages, hold each event three times,
and restore only onto the same nodes, after `recover`.

## What a backup holds

| Option | Reason |
| --- | --- |
| Snapshots of every group, and segment files | Needs a cut across all shards, and ties backups to the segment format. Live calls must end after a restore anyway, so the shards add nothing. |
| The public API's JSON | Loses the fields that only the encoded events have, and cannot read cursors and events at one offset |
| Encoded events, the feed's snapshot and the controller's state, from any gateway (chosen) | The feed is one log, so its snapshot is already a consistent cut |

Events are copied before the state is read. In the other order, retention moves during a long first copy, and passes cursors of the saved state.

A recovery can reorder events, so a repeat would have to find which files are still valid, and would then overwrite the only copy of what
the recovery lost. It is refused instead. A rollback of all disks changes no identifier, so a repeat also compares its last event with the cluster's.

## Ending live calls

| Option | Reason |
| --- | --- |
| Let the reconciliation of a recovery end them | Needs the store's checkpoint format in the backup, for calls whose first events have expired |
| Append the closing events during the restore (chosen) | The store starts and ends with no live call |

The new generation must start at the backup's end, not after the closing events. Otherwise a consumer that was a few events past the backup would
resume inside them with no error. The shards still start in the new generation, which gives new call numbers, epochs and CloudEvents ids, and 410 for old ids.

Three faults were found by reading the code. A snapshot request makes a gateway follow the live calls at any rate from then on, so a backup has a
read without that effect. A restored store had no checkpoint, so its shards would have waited for a replay of every event. And during a reconciliation
two live calls can hold one leg, so a gateway refuses the state until that has finished.

## Measurements

On one 8-core virtual machine, with the command on the same machine:

| Run | Result |
| --- | --- |
| A first backup of 100.7 million events, killed after 15 s and repeated | The repeat kept 2.8 million, and copied the rest in 374 s. The backup took 12 GiB. |
| A repeat with nothing new | 3.9 s |
| A restore of 100.7 million events for one gateway | 326 s. The cluster was ready 7 s after its start, and took a call. |
| Three backups within 40 s of `shift-change` at half scale | p99 59 ms and no violation. A run of 60 s without backups had 50 ms. |
| A restore of the third | It ended 20,071 calls. Each of 133,443 legs had exactly one hangup, 40,051 of them estimates, and no sequence had a gap. |

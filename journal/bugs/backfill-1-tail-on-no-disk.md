# A backfilling voter can replace the only copy of a tail (open)

- **Found by:** a review of the code (a model). It is not reproduced.
- **Steps:** A and C commit entries, and C crashes before it saves that commit index. B is rebuilt from a checkpoint within those entries, votes and compacts. A loses its disk, and B sends C a snapshot.
- **Result:** `SnapshotInstaller.installSnapshot` discards C's unapplied entries, whose events B has not copied yet. They are then on no disk, and `abandonGap` expires every earlier cursor.
- **Assessment:** Two of three disks are not rebuilt, which exceeds the fault model. But while B copied everything before it voted, the feed stayed offline, and `recover` kept C's entries.
- **Test:** None. `BackfillTest.votesAndServesBeforeItHasEveryEvent` should also wipe the leader's disk.

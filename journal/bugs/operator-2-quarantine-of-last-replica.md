# A recovery from snapshots discarded the feed and every subscription

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** After a rollback to snapshots that were 0.3 s apart, five of six nodes quarantined their directories before `recover` could
run.

**Cause:** A node quarantined its disk as soon as a peer had seen a later state, even if it held a group's last replica.

**Fix:** Such a disk is durably marked as outdated, and stays closed until each of its groups has a leader or was recovered. It can be a
recovery's seed. It then continues under a new storage id, because it has forgotten votes.

**Cost:** An outdated node is rebuilt only once all its groups have leaders.

**Test:** `RestoreTest.recoversSnapshotsOfDifferentAges` and `recoversFeedFromCopiesThatIntactNodesKnowToBeOld`.

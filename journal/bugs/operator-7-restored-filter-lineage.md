# A restored filter on calls missed their successors

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** After `restore`, a `call_ids` or `interaction_ids` subscription got 0 of 5 events, bills included, if the call's join had
expired.

**Cause:** A backup had no lineage, so the restored event store started with an empty one.

**Fix:** The backup's state has the lineage at the retention floor, and the import starts with it. A backup of 0.2.0 lacks that information,
so `restore` names each affected subscription.

**Test:** `BackupTest.followsLineageWhoseJoinHadExpiredAtTheBackup`.

# `backup` updated a directory from before a recovery or a rollback

**Found by:** an independent test of recoveries (a model).

**Symptom:** It succeeded after a recovery of the controller and the shards, and after a rollback whose reused offsets had expired.

**Cause:** Only a recovery of the feed changes the backup's origin, and a rollback is found by comparing the backup's last event.

**Fix:** A backup fails if any group was recovered after the directory's state.

**Open:** once that last offset has expired, the cluster has nothing that differs from a history with no rollback. That needs a hash of all
events in the feed's replicated state. The events that the backup then drops are past retention.

**Cost:** Every recovery needs a new backup directory.

**Test:** `BackupTest.refusesADirectoryFromBeforeARecoveryOfShards`, and the expected failure
`refusesADirectoryFromBeforeARollbackWhoseOffsetsHaveExpired`.

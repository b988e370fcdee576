# `backup` updated a directory from before a recovery or a rollback

**Found by:** an independent test of recoveries (a model).

**Symptom:** It succeeded after a recovery of the controller and the shards, and after a rollback whose reused offsets had expired.

**Cause:** Only a recovery of the feed changes the backup's origin, and a rollback is found by comparing the backup's last event.

**Fix:** A backup fails if any group was recovered after the directory's state.

**Second fix:** The feed's snapshot records the offset and time at which each of its last 256 terms began. A rollback restarts every node, so it begins a term
below the backup's end, or replaces the backup's last term. A backup whose last offset has expired compares these records (`TermHistory`).

**Cost:** Every recovery needs a new backup directory.

**Test:** `BackupTest.refusesADirectoryFromBeforeARecoveryOfShards`, and
`refusesADirectoryFromBeforeARollbackWhoseOffsetsHaveExpired`.

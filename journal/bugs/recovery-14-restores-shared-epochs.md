# Two restores of one backup used the same consumer epochs

**Found by:** an independent test of recoveries (a model).

**Symptom:** A consumer of the first restored cluster moved the cursor of a consumer of the second.

**Cause:** The first epoch depended only on the backup.

**Fix:** Consumer epochs start at the backup's age in units of 10 ms, modulo 58 days. The epochs of calls are unchanged, since no call
survives a restore.

**Test:** `BackupTest.usesOtherConsumerEpochsInEachRestoreOfOneBackup`.

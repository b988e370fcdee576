# A repeated backup succeeded although an earlier file was damaged

**Found by:** a review of the code (a model).

**Symptom:** `backup` reported every event as saved, and `restore` then failed on a file whose events the cluster had retained all along.

**Cause:** A run read only the newest file, and judged the others by their names.

**Fix:** Each run verifies the next 256 MiB of files, and copies the events of a damaged one again. Verifying all of them would make a run of
seconds take minutes, and so widen the loss after a restore.
The first version failed every run on an unreadable sector of an earlier file, as an independent test of backups (a model) suspected. That now counts as damage too.

**Cost:** Up to 256 MiB more to read in each run. In a backup of 12 GiB, damage is found within 48 runs.

**Test:** `BackupTest.repairsADamagedFileOfAnEarlierRun` and `repairsAnUnreadableFileOfAnEarlierRun`.

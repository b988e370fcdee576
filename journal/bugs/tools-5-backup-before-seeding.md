# `backup` failed if a node had never started

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** Every gateway answered that it had not caught up.

**Cause:** A backup required seeded settings, and seeding waits for every member.

**Fix:** It requires only a current controller state. For a setting with no value yet, it stores the gateway's explicit seed.

**Test:** `BackupTest.takesABackupOfAClusterWhoseSettingsWaitForANodeThatNeverStarted`.

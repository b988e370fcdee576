# A new cluster backdated a bill in its first seconds

- **Found by:** the simulation, with seed 292.
- **Symptom:** A peer was released from before the join that had created its call.
- **Cause:** The cluster ran in format 2 until its controller raised that, and the fix of calls-4 needs format 3.
- **Fix:** `Genesis` makes the newest format active.
- **Cost:** A node of 0.2.0 cannot run in a cluster that 0.3.0 has created. During a rolling upgrade, the bug remains until the last node is upgraded.
- **Test:** `BackupTest.startsARestoredClusterInTheNewestFormat`

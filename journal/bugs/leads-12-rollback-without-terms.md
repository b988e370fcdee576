# A backup with no terms missed a rollback whose events had expired

**Found by:** a review of the code (a model).

**Symptom:** `backup` would update a directory that release 0.2.0 had written, or that of a cluster in format 2, after a rollback of all disks.

**Cause:** [The check](recovery-17-backup-across-recovery.md) compared only `term_starts`, which those snapshots lack.

**Fix:** It then compares the snapshots' time samples. A sample that the backup lacks, at an offset that it has, shows a rollback. Samples thin out
to 1/32 of their age, so the first such run can still miss a rollback that is shorter than that.

**Test:** `TermHistoryTest.recognizesARollbackByTimeSamplesIfNoTermsAreStored`.

# A node that returned after a recovery made every other node quarantine its disk

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** Five of six nodes were restored from copies and recovered. When the sixth returned from a newer copy, all five exited and
quarantined their directories.

**Cause:** A recovery from copies uses boot counts and batch numbers again, so the late node's witnessed positions looked like evidence of a
rollback.

**Fix:** A position carries the generation of the latest recovery from restored disks in which its disk has run. One of an earlier
generation is no evidence.

**Test:** `RestoreTest.ignoresWitnessFromBeforeRecovery`.

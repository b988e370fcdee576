# One unreadable sector stopped a node at every start

**Found by:** an independent test of storage (a model).

**Symptom:** Each start exited with an I/O error, although wrong bytes in the same sector were repaired.

**Cause:** Recovery handled only checksum errors.

**Fix:** A read that fails three times is damage. In the write-ahead log or a snapshot it quarantines the directory, and never passes for a
torn tail. In segments, checkpoints and the history index, the page reads as zeros and fails its checksum.

**Cost:** A read error that would have passed later causes a rebuild.

**Test:** `CorruptionTest.rebuildsAfterUnreadableSectorInAnyFile` and `LocalDamageTest.replicaCopiesTheEventsOfAnUnreadableSector`.

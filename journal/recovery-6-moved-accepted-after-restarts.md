# A refused `recover --moved` was accepted after restarts

**Found by:** an independent test of recoveries (a model).

**Symptom:** Two restarts later the same outdated copies were confirmed. Three confirmed calls vanished, and their ids named new calls.

**Cause:** The evidence was only in memory, and each start wrote batches until the copy had passed the witnessed position. A witness that
was down was ignored.

**Fix:** The mark is stored. For each peer that has not answered, the node also stores its position at that start and compares with that
one. `--moved` needs an answer from every node.

**Cost:** `--moved` fails while a node is down.

**Test:** `RestoreTest.refusesMoveOfOutdatedCopiesAfterRestarts` and `PartialStartTest.detectsOldDiskThatHasOvertakenItsOnlyWitness`.

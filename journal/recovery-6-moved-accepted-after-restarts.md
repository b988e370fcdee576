# A refused `recover --moved` was accepted after restarts

**Found by:** an independent test of recoveries (a model).

**Symptom:** Two restarts later the same outdated copies were confirmed. Three confirmed calls vanished, and their ids named new calls.

**Cause:** The evidence was only in memory, and each start wrote batches until the copy had passed the witnessed position. A witness that
was down was ignored.

**Fix:** The mark is stored. For each peer that has not answered, the node also stores its position at that start and compares with that
one. `--moved` needs an answer from every node.

**Cost:** `--moved` fails while a node is down.

**Test:** `RestoreTest.refusesMoveOfOutdatedCopiesAfterRestarts` and `PartialStartTest.detectsOldDiskThatHasOvertakenItsOnlyWitness`.

**Open:** in one of two runs of the reproduction, the first `--moved` was accepted. The simulation shows one way: a witnessed position is saved only
with the node's next batch, so one that arrives after the last batch of an idle node is in no copy. The same follows if it arrives after the copy.
Comparing each shard's log with what the feed has taken from it would cover both; that was not tried. The expected failure is `RestoreTest.refusesMoveOfASwitchCopyThatLacksTheLastEventsOfTheFeed`.

# A refused `recover --moved` was accepted after restarts

**Found by:** an independent test of recoveries (a model).

**Symptom:** Two restarts later the same outdated copies were confirmed. Three confirmed calls vanished, and their ids named new calls.

**Cause:** The evidence was only in memory, and each start wrote batches until the copy had passed the witnessed position. A witness that
was down was ignored.

**Fix:** The mark is stored. For each peer that has not answered, the node also stores its position at that start and compares with that
one. `--moved` needs an answer from every node.

**Cost:** `--moved` fails while a node is down.

**Test:** `RestoreTest.refusesMoveOfOutdatedCopiesAfterRestarts` and `PartialStartTest.detectsOldDiskThatHasOvertakenItsOnlyWitness`.

**Second cause:** A witnessed position is saved only with the node's next batch, so the last one of an idle node is in no copy. Each node now reads its
closed replica of the feed and reports the last entry of each shard. `--moved` waits for these reports, and is refused if the copies that lack such an
entry are a majority of their shard. The plan lists them as `outdated_node_ids`, and `recover` then no longer suggests `--moved`.
The test is `RestoreTest.refusesMoveOfASwitchCopyThatLacksTheLastEventsOfTheFeed`.

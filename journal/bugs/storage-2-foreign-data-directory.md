# A node served another cluster's data directory

**Found by:** an independent test of storage (a model).

**Symptom:** On the directory of an earlier cluster, a switch node lost 38 confirmed calls, and a gateway served foreign events and tokens.

**Cause:** A directory named no cluster, and terms and indexes start at the same values in every cluster, so leaders took the foreign log
for their own.

**Fix:** A directory stores its cluster and node at its first start, and any other node refuses it. One with no owner, as from 0.2.0, stays
closed if it shares no storage id with the peers that answer.

**Test:** `DirectoryOwnerTest.refusesDirectoryOfAnotherClusterAndKeepsIt` and `opensNothingOfForeignDirectoryThatNamesNoOwner`.

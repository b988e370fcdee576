# A causal partition passes an unacknowledged ancestor

- **Found by:** an independent test of delivery (a model).
- **Symptom:** After an acknowledgment of call C only, another partition got C's descendant while C's ancestor was unacknowledged.
- **Cause:** `Barriers` let a call's first event replace all its dependencies. One in the same partition makes no barrier, so an acknowledgment by call can pass it. `LiveJoins` assumed the same, also for splits.
- **Fix:** A call keeps the unacknowledged dependencies of its own partition. Above 16, they become one that waits for the partition's cursor, so a long chain of joins costs linear time. Such a join can wait for unrelated earlier events.
- **Test:** `PartitionedStreamTest.holdsAJoinForAnAncestorWhoseDescendantIsAcknowledgedByCall` and `holdsAJoinForTheOldestOfManyUnacknowledgedAncestors`.

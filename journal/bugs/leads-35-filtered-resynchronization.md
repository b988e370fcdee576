# A filtered stream missed a resynchronization

- **Found by:** a review of the screen-pop (a model).
- **Symptom:** If a call left a stream's queue or agent in events that a recovery lost, the stream got no `call.resynchronized`. A consumer kept the call until its next snapshot.
- **Cause:** The event had only the call's current queue and agents. Its owner does not know which ones the feed last published.
- **Fix:** The feed's leader reads its live calls before it takes a shard's gap entry, and adds those values as `other_queue` and to `agent_ids`, which filters already match (`GapEntries`). No format changes.
- **Rejected:** A second event from the later reconciliation. A call that ends before then would have none.
- **Test:** `RecoveryTest.resynchronizesACallThatLeftTheFilterInLostEvents`.

# Calls that had lost events were reported as `truncated: false`

**Found by:** an independent test of recoveries from copies (a model).

**Symptom:** After `recover` on copies whose `events/` was older than their logs, the history had `truncated: false` for calls with events in the
gap. So had the journal of a call whose last events were in it.

**Cause:** A regression of the attempt at [recovery-7](recovery-7-copies-of-running-nodes.md). The history infers a loss from a missing first event,
which that change kept. The journal infers it from a missing sequence number before a retained event.

**Fix:** The attempt was reverted, so the floor rises past the gap again.

**Cost:** recovery-7 is open: the events before the gap expire.

**Test:** `RestoreTest.reportsEventsLostBetweenSegmentsAndLogsInTimeSearchHistoryAndJournal`.

## A lost call stayed `active` in the history

This was older than that attempt. If the switch nodes were copies too, a call with an event after the gap stayed `active`, although its owner answered 410.

**Cause:** After events that no replica holds, the feed's live calls start empty. The reconciliation compares only those with the shards, so it never withdrew
the call. With healthy shards, the same cause left live calls out of every snapshot.

**Fix:** The replay keeps the id and filter values of each call that has events and no state (`UnknownCalls`). The entry that raises the floor past the gap starts a
reconciliation. In it, each owner resynchronizes the active calls that the feed lacks, and withdraws the other unknown ones.

**Rejected:** Checking the history's results against the live calls. Streams and snapshots would have stayed wrong.

**Tests:** `RestoreTest.reportsNoCallAsActiveThatARecoveryFromOldSegmentsHasLost`, and `resynchronizesTheLiveCallsWhoseStatesEveryReplicaOfTheFeedHasLost`.

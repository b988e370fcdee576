# A `call_ids` filter misses a successor whose join a recovery has lost (open)

**Found by:** an independent test of recoveries from copies (a model).

**Symptom:** A subscription follows a call, which is bridged. After `recover` on copies whose `events/` ends before that join and whose logs begin after
it, a cursor beyond the lost events gets 200 and neither of the successor's two hangups.

**Cause (from reading):** `EventStore.readDescendants` computes a filter's calls from the joins in the segments, and no copy has this join.

**Open:** No fix was attempted. The join cannot be restored from the feed, so the stream would have to get 410. That needs a replicated record of
the gap, and a rule for which calls and interactions are older than it.

**Expected failure:** `RestoreTest.followsOrRefusesACallFilterWhoseJoinWasLostBetweenSegmentsAndLogs`.

# A `call_ids` filter missed a successor whose join a recovery had lost

**Found by:** an independent test of recoveries from copies (a model).

**Symptom:** A subscription follows a call, which is bridged. After `recover` on copies whose `events/` ends before that join and whose logs begin after
it, a cursor beyond the lost events gets 200 and neither of the successor's two hangups.

**Cause:** `EventStore.readDescendants` computes a filter's calls from the joins in the segments, and no copy has this join.

**Fix:** The join is on no disk, so the stream must get 410. A segment that starts without ancestry records that (`Checkpoint.lost_lineage_offset`), and the entry
that raises the floor past the gap then expires every offset, as after a shard's gap. A gap that ends at an intact segment expires only the earlier cursors, as before.

**Rejected:** Expiring only the filters by call or interaction. A call that began before the gap, and that no copy of its shard holds, has no end event either,
so any consumer beyond the gap could wait for it forever.

**Test:** `RestoreTest.followsOrRefusesACallFilterWhoseJoinWasLostBetweenSegmentsAndLogs`.

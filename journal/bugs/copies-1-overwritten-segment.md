# After full disks, followers overwrote an intact segment

- **Found by:** an independent test of the fix of disks-2 (a model).
- **Symptom:** Both followers truncated their oldest retained segment and copied it again. The loss of the leader's disk in that time lost its events.
- **Cause:** The fix of disks-2 lowered a follower's floor to the committed one, although the leader had deleted past it too. The checkpoint that the follower then received replaced the segment that started there.
- **Fix:** The leader also sends its local floor, below which no follower lowers its own. A checkpoint keeps a segment that starts at its offset; that part has no test of its own.
- **Cost:** One field in `SpaceLimit`, which 0.2.0 ignores.
- **Test:** `FullDiskTest.noReplicaDropsRetainedEventsAfterAllDeletedPastTheCommittedFloor`.

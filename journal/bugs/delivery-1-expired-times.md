# A replay from a time skips expired events

- **Found by:** an independent test of delivery (a model).
- **Symptom:** After a feed outage (delivery-1), or on a gateway whose clock was 60 s behind (delivery-13), `after_time` and a seek got 200 although later events had expired.
- **Cause:** `TimeSearch` assumed that times ascend with offsets, and estimated the time of the expired events from the local wall clock.
- **Fix:** Each segment's checkpoint and each backup has the highest time of all earlier events. `ExpiredTimes` adds the expired prefix of the segment at the floor. A checkpoint of 0.2.0 has no such time, so until the floor leaves those segments, deleted events are still estimated, now from the cluster's time. The cost is one more field read for each stored event, and one read of that prefix for a search.
- **Test:** `CallHistoryTest.refusesATimeExactlyIfALaterEventHasExpired` and `comparesATimeWithDeletedEventsWithoutTheLocalClock`.
- **Open:** That estimate can miss an expired event. `CallHistoryTest.refusesATimeIfALaterEventOfALegacySegmentHasExpired` is an expected failure. No exact answer exists: two histories that differ only in the time of a deleted event leave the same files. Refusing every time before an upper bound was considered and not tried. The feed's clock skips downtime and has an error of 1/32 of an age, so that would refuse up to 45 minutes of retained events at a retention of 24 hours, and all of them after a long stop.

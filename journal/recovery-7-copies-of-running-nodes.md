# A recovery from file copies of running nodes expires their events

**Found by:** an independent test of recoveries (a model).

**Symptom:** With `events/` copied 60 MB of events before the log, a subscription got 410, although every copy held its 20 bills.

**Cause:** No copy has the events between the end of its segments and its log's snapshot. Retained offsets are one range, so the floor rises
past the gap.

**Open:** Rewinding the feed to the segments' end needs its state at that offset, which the snapshot has replaced. Keeping the earlier
events needs holes in the feed, for every reader; no such change was attempted. The loss is reported by 410, and the segments stay in
`events/quarantine/`.

**Expected failure:** `RestoreTest.keepsTheEventsOfCopiesWhoseSegmentsAreOlderThanTheirLogs`.

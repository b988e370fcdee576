# A recovery from file copies of running nodes expires their events

**Found by:** an independent test of recoveries (a model).

**Symptom:** With `events/` copied 60 MB of events before the log, a subscription got 410, although every copy held its 20 bills.

**Cause:** No copy has the events between the end of its segments and its log's snapshot. Retained offsets are one range, so the floor rises
past the gap.

**Fix:** Each closed replica reports where its segments end. If all end before the seed's snapshot, `SegmentGaps` rewrites that snapshot before the
generation starts, so that the log's events get the stored offsets that follow the segments. No segment is rewritten, and no reader sees a hole in the offsets.
Offsets after the gap are translated. Earlier ones get 410, since continuing would skip the lost events silently. A call with events in the gap
leaves the live calls at its next event. One with no later event is withdrawn, because its hangup may be in the gap.

Renumbering the earlier events was rejected, since calls would stay down while every segment is rewritten. Placeholder events would reach every reader.

**Cost:** The first plan reads one segment on each copy.

**Open:** The earlier events still expire if a gateway or sequencer is down or has its replica open, if
the cluster has format 2, or if the copied log holds the entries of another recovery. A node that has not reported may hold the gap's events,
which closing the gap would discard. The expected failure is `RestoreTest.keepsTheEventsOfOldSegmentsIfOneCopyStartsAfterTheRecovery`.

**Test:** `RestoreTest.keepsTheEventsOfCopiesWhoseSegmentsAreOlderThanTheirLogs` and `expiresOnlyTheCursorsBeforeAGapInTheSegmentsOfAllCopies`.

In the reproduction, `start=earliest` now has all 20 bills. It still reports a failure, because it expects the subscription to pass the 1,022 lost events with no 410.

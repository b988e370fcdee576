# A recovery from file copies of running nodes expires their events

**Found by:** an independent test of recoveries (a model).

**Symptom:** With `events/` copied 60 MB of events before the log, a subscription got 410, although every copy held its 20 bills.

**Cause:** No copy has the events between the end of its segments and its log's snapshot. Retained offsets are one range, so the floor rises
past the gap.

**Attempt (reverted):** Each closed replica reported where its segments end. If all ended before the seed's snapshot, the seed rewrote that
snapshot, so that the log's events directly followed the segments. Offsets and cursors before the gap got 410, and `start=earliest` had all 20 bills.
But the other readers recognize a loss by the floor, and gave wrong answers with no error:

- A replay from a time skipped the lost events ([floors-1](floors-1-replay-from-a-time-skipped-lost-events.md)).
- The history and the journal reported calls with lost events as `truncated: false` ([floors-2](floors-2-lost-events-not-reported-as-truncated.md)).
- Snapshots showed an outdated state of a call that had changed in the gap, and the history gave `data_loss` for a call that had hung up in it.

A silent skip is worse than this expiry. Renumbering the earlier events was rejected, since calls would stay down while every segment is
rewritten. Placeholder events would reach every reader.

**Open:** Rewinding the feed to the segments' end needs its state at that offset, which the snapshot has replaced. Keeping the earlier
events needs every reader to know the gap's offset and time range. The loss is reported by 410, and the segments stay in `events/quarantine/`.

The reconciliation of [floors-2](floors-2-lost-events-not-reported-as-truncated.md) would now repair the snapshots of that attempt. The search by time, and the history of a call
that changed in the gap and ended after it, would still be wrong, so it was not repeated.

**Expected failure:** `RestoreTest.keepsTheEventsOfCopiesWhoseSegmentsAreOlderThanTheirLogs`.

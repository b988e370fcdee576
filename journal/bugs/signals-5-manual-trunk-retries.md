# A timer overtook a retried signal of the trunk `manual`

- **Found by** an independent test of signals and trunks (a model); a later test found the same for a posted hangup (core-2).
- **Symptom:** after an outage, gathers timed out without digits that were posted in time.
- **Cause:** the owner assumed that this trunk never delays a signal.
- **Fix:** a timer or hangup whose time precedes the owner's uninterrupted service by over 300 ms waits until that service has lasted 3 s. Nothing reports what a client still holds, so a later retry is still overtaken.
- **Cost:** such timers fire 3 s later.
- **Test:** `BillingScenariosTest.waitsForRetriedSignalOfManualTrunkAfterOutage`.
- **Second fix:** a retry that a release has overtaken by over 1 s gets 409 instead of 200 (`ShardKnownIssuesTest.rejectsPostedSignalThatReleaseOvertook`).
- **Third fix:** a signal from the last second before the release still got 200 and no event, and now gets 409 too (`savesOrRejectsPostedSignalFromLastSecondBeforeRelease`).
  A `hangup` or `playback_finished` from that second keeps its 200, because the release has emitted that event. The cost is that a client which sets `occurred_at` can get 409 in an ordinary race.

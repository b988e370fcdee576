# Wrong bills that were not marked as estimates

- **Found by** a review of the earlier journal entries (a model).
- **Symptom:** (a) a command or timer within 700 ms after a delayed answer billed the leg as unanswered; (b) only 16 holds after a delayed end were deducted; (c) a trunk clock that jumps back shortens a bill.
- **Cause:** (a) the tolerance of the periodic reports; (b) the bound of the leg's state; (c) such a signal looks delayed.
- **Fix:** (a) the release of an unanswered leg waits for a report on it; (b) such a bill is an estimate. (c) is open: the trunk derives its reports from the same clock, and a posted signal has no time of transmission.
- **Cost:** a round trip for each ring timeout, and for each `hangup` of a call that rings.
- **Test:** `BillingScenariosTest.keepsDelayedAnswerThatPrecedesCommandOrTimerByLessThanOneSecond`, `LateSignalTest.estimatesBillIfSignalPrecedesRetainedHolds`.
- **Expected failure** for (c): `ShardKnownIssuesTest.billsTrueDurationAfterTrunkClockMovesBack`.

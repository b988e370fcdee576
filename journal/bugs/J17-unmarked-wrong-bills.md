# Wrong bills that were not marked as estimates

- **Found by** a review of the earlier journal entries (a model).
- **Symptom:** (a) a command or timer within 700 ms after a delayed answer billed the leg as unanswered; (b) only 16 holds after a delayed end were deducted; (c) a trunk clock that jumps back shortens a bill.
- **Cause:** (a) the tolerance of the periodic reports; (b) the bound of the leg's state; (c) such a signal looks delayed.
- **Fix:** (a) the release of an unanswered leg waits for a report on it; (b) such a bill is an estimate. (c) `TrunkClient` dates a leg's signals by a clock that starts no earlier than the cluster time of its first directive, and never moves back (`BillingScenariosTest.billsTrueDurationAfterTrunkClockMovesBack`).
- **Cost:** a round trip for each ring timeout, and for each `hangup` of a call that rings.
- **Test:** `BillingScenariosTest.keepsDelayedAnswerThatPrecedesCommandOrTimerByLessThanOneSecond`, `LateSignalTest.estimatesBillIfSignalPrecedesRetainedHolds`.
- **No fix is possible for a posted signal.** A hangup at 30 s from a clock 10 s slow, and a hangup at 20 s that its client could not deliver for 10 s, are the same bytes at the same time. The second must be billed 20 s. A client that distrusts its clock can omit `occurred_at`, which weakens masking (records-5).
- **Expected failure** for that case: `ShardKnownIssuesTest.billsTrueDurationAfterTrunkClockMovesBack`.

Since [signal-order](../decisions/signal-order.md), what remains is a limit that [the guarantees](../../docs/applications/guarantees.md#8-each-signal-once-one-hangup-a-leg) state.

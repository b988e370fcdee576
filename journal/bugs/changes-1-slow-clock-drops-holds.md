# A slow trunk clock makes a prompt hold look overtaken

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** With a clock 3 s slow, a hold or unhold just after a command got 200 and no event, and `hold_ms` was wrong by 12 s with no `estimated`.
- **Cause:** `LateSignals.isOvertaken`, from the fix of signals-3, infers a delay from `occurred_at` alone.
- **Fix:** A hold or unhold that fits the leg's state is overtaken only if the owner has evidence of a delay (`SignalProgress.mayHaveOvertaken`). Otherwise it applies, and the bill is an estimate, because either the clock or the order is wrong.
- **Cost:** On the trunk `manual`, a signal that its client delayed past a command undoes that command, as in 0.2.0. Its bill is marked.
- **Test:** `LateSignalTest.billsPromptHoldOfTrunkWithSlowClock` and `appliesPromptUnholdOfTrunkWithSlowClock`, `ShardKnownIssuesTest.appliesPostedHoldWithSlowClockAfterCommand`

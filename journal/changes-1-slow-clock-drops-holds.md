# A slow trunk clock makes a prompt hold look overtaken (open)

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** With a clock 3 s slow, a hold or unhold just after a command got 200 and no event, and `hold_ms` was wrong by 12 s with no `estimated`.
- **Cause:** `LateSignals.isOvertaken`, from the fix of signals-3, infers a delay from `occurred_at` alone.
- **Open:** The owner must remember that the command ran without the leg's signals. The fix of signals-3 stays, because that bug needed no wrong clock.
- **Test:** The expected failure `LateSignalTest.billsPromptHoldOfTrunkWithSlowClock`

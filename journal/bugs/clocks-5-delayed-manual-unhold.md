# A delayed unhold on the manual trunk undoes a later hold command

- **Found by:** an independent test of clocks (a model).
- **Symptom:** A client posts a phone's `hold` and `unhold` 2 s late, after the application's `hold`. The leg is `answered`, and should be `held`.
- **Cause:** Since the fix of changes-1, `SignalProgress.mayHaveOvertaken` accepts only an outage or a change of the owner as evidence of a delay on `manual`. Any other delay counts as a slow clock.
- **Fix:** Two more facts count as evidence. An earlier signal of the leg arrived within 500 ms of its `occurred_at` (`Leg.clock_verified`), or a skipped signal of the last 2 s was 300 ms older at its receipt.
  That a signal was skipped is not enough, because a slow clock causes that too (`appliesPostedUnholdWithSlowClockAfterRedundantHold`).
- **Cost:** 3 bytes a leg, in format 3. If a verified clock steps back, a hold or unhold that follows a command by less than that step has no event.
- **Test:** `ShardKnownIssuesTest.keepsHoldCommandAfterDelayedPostedUnhold` and `LateSignalTest.keepsUnholdCommandAfterDelayedHoldOfVerifiedClock`
- **Open:** No fix is possible if every dated signal of the leg is equally late. The switch then receives the same bytes at the same times as from a prompt client with a slow clock,
  whose signals must apply (changes-1). The bill is marked. `keepsUnholdCommandAfterDelayedHoldOfUnverifiedClock` is the expected failure.

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).

# A delayed unhold on the manual trunk undoes a later hold command

- **Found by:** an independent test of clocks (a model).
- **Symptom:** A client posts a phone's `hold` and `unhold` 2 s late, after the application's `hold`. The leg is `answered`, and should be `held`.
- **Cause:** Since the fix of changes-1, `SignalProgress.mayHaveOvertaken` accepts only an outage or a change of the owner as evidence of a delay on `manual`. Any other delay counts as a slow clock.
- **Fix:** None yet. That the leg's previous signal was skipped as late could count as evidence too.
- **Test:** `ShardKnownIssuesTest.keepsHoldCommandAfterDelayedPostedUnhold`, an expected failure.

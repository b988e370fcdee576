# A stay that 0.1.0 answered is reported as abandoned

- **Found by** an independent test of recovery (a model).
- **Symptom:** `abandoned: true`, and the dialed leg stays live.
- **Cause:** the state of 0.1.0 has no `answered_at` or `dialed`.
- **Fix:** `LegacyCalls` infers both at the call's next action, from the legs' answers and ids.
- **Limit:** that state has no trace of an agent who left before the upgrade, or of a dial that preceded or directly followed a join. Those calls keep the results of 0.1.0.
- **Test:** `LegacyCallsTest`. Its `closesAnsweredStayWhoseAgentLeftBeforeUpgrade` is an expected failure.

# Commands on the trunk `manual` stalled after a handoff

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** `hold` took 3 s during a drain.
- **Cause:** The tolerance of 700 ms moved the command to before the start of its owner, as if it lay in an outage.
- **Fix:** A leg of that trunk is checked at the time of the command itself.
- **Test:** `ShardKnownIssuesTest.runsCommandOnManualLegAtOnceAfterHandoff`
- **Sibling:** A posted hangup took 3 s for the same reason (`appliesPostedHangupAtOnceAfterHandoff`).

# A hold just before an `answer` command was lost

- **Found by:** a review of the call model (a model).
- **Symptom:** A phone answered and held just before an `answer` command, and only the hold arrived over 1 s late. It was confirmed with no event, and `hold_ms` was 0.
- **Cause:** The answer signal counted as a race and left no time in the state, so the hold seemed to precede the leg's answer. In format 2 that held for any delay.
- **Fix:** A hold or unhold counts from 1 s before the recorded answer, which is the length of a race. In format 2 an `answer` command overtakes no hold, as in 0.2.0.
- **Cost:** A delayed hold of a phone that still rang in that second applies too.
- **Test:** `LateSignalTest.appliesDelayedHoldThatPrecedesAnswerCommand`

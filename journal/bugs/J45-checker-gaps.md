# The checkers missed wrong holds, digits and estimates

- **Found by:** a review of the journal, and a comparison with the checker of 0.2.0 (both models).
- **Symptom:** Neither checker read `hold_ms` or a digit. The fixes for delayed signals had also relaxed three rules. Any hangup with a peer could be an estimate, `answered_at` could precede its command with no record, and a hangup that preceded a join needed no release.
- **Cause:** Each rule was relaxed for every history, not only for one that shows the delay.
- **Fix:** Each exemption needs its evidence: a late signal or a lost peer, the recorded answer signal, or the peer's own earlier hangup. `hold_ms` is exact, or within 1 s for each signal that a command overtook. A gather's digits are its keys, and each key is its signal's. The audit compares the same for its own legs, and a monitor's end no longer excuses a late release there.
- **Cost:** A history's `signal` line has an optional `digit`, which the checker of 0.2.0 does not read.
- **Open:** No event shows that a trunk is unreachable. So a released leg's estimate needs no evidence, nor does that of a hangup whose peer is on another trunk. The signal's `ended_at` of a leg that is older than the history is not checked, because its clock correction is unknown.
- **Test:** `DelayedSignalRulesTest`, and the `phone_record` cases of `checker.test.ts`

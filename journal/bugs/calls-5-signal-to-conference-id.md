# A signal to a conference id missed a leg that had left

- **Found by** an independent test of call control (a model).
- **Symptom:** after `leave_conference`, the leg's hangup got 409 and the leg stayed live. So did the repeat of a saved hangup after a later join.
- **Cause:** the id resolves to the conference's newest call, which has no record of earlier legs.
- **Fix:** such a signal follows `LegLocations`, or goes to the conference's call that created the leg if the leg never moved.
- **Cost:** one more search for the leg in each signal to a conference id.
- **Test:** `SignalTest.findsFormerLegOfConferenceId`.

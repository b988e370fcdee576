# A delayed hold, unhold or answer undid a later command

- **Found by** an independent test of signals and trunks (a model).
- **Symptom:** after a cut of 16 s, a held caller was taken off hold, and `talk_ms` or `hold_ms` was wrong by 7 to 23 s.
- **Cause:** a signal was tested only against the leg's present state.
- **Fix:** a signal that is over 1 s late and precedes the last change has no event, and is inserted into the leg's recent holds or answer time (`LateSignals`). The checker now requires the phone's answer time in such a bill.
- **Cost:** a gateway's copy of the call lacks the correction, so the estimates of a restored backup do too.
- **Test:** `LateSignalTest.billsHoldsByTheirTimesForRandomDelays` and `countsAnswerThatPrecedesAnotherAnswer`.

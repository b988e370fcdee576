# A hangup overtook another leg's ring deadline

- **Found by** an independent test of call control (a model).
- **Symptom:** after an outage, a transferred customer and the target were billed 20 s, past a ring deadline at 7 s.
- **Cause:** a hangup was compared only with the deadlines of its own leg and of the call.
- **Fix:** a hangup first fires every timer that precedes it, and a command that waits for signals first fires the overdue ones.
- **Test:** `LateSignalTest.firesEarlierRingTimeoutOfOtherLegBeforeHangup`, `BillingScenariosTest.firesOverdueRingTimeoutBeforeHangupCommand`.

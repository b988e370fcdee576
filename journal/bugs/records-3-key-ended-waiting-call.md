# A key ended a call whose timer waited for a trunk

- **Found by:** an independent test of call records (a model).
- **Symptom:** A key after `max_duration_ms` ended the call while an agent's trunk was cut, so that agent's answer was lost.
- **Cause:** Since the fix of audit-4, such a key fires earlier timers. Unlike a timer, a signal does not wait for an unreachable trunk.
- **Fix:** A key fires timers only while the call's other trunks are reachable.
- **Cost:** Otherwise the key is saved and counts, although it follows the end of its bill.
- **Test:** `BillingScenariosTest.keepsUndeliveredAnswerDespiteKeyAfterMaxDuration`

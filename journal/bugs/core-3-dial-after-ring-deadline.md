# A leg was dialed after its ring deadline

- **Found by** an independent test under faults (a model).
- **Symptom:** a trunk that returned from a cut rang and answered a leg whose deadline had passed.
- **Cause:** the reconciliation resent the directive while the timer waited for that trunk.
- **Fix:** the directive of an outbound leg with no signal is not resent after its deadline, and a report with no phone for it lets the timer fire.
- **Test:** `BillingScenariosTest.dialsNoPhoneAfterItsRingDeadline`.

# A leg that preceded its trunk's process was billed 0 ms

- **Found by** an independent test of call control (a model).
- **Symptom:** a leg that a process had served for 25 s ended at its creation when that process was lost.
- **Cause:** a process counted only for legs with activity after its start.
- **Fix:** it also counts for the legs since the last contact with its predecessor, which are those that it adopts.
- **Test:** `BillingScenariosTest.estimatesLegThatPrecedesProcessOfItsTrunk`.

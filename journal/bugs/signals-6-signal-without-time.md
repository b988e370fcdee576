# A signal without a time was shifted by the trunk's clock error

- **Found by:** an independent test of signals and trunks (a model).
- **How it showed:** A call of 12 s was billed 2 s.
- **Cause:** The owner filled in its own time, and then added the trunk's correction to it.
- **Fix:** The owner fills in the time on the trunk's clock, so the correction cancels out in every release's reducer.
- **Cost:** None.
- **Test:** `LateSignalsTest.billsSignalWithoutTimeAtReceiptDespiteClockCorrection`

# A clock step got new calls refused

- **Found by:** an independent test of storage faults (a model).
- **Symptom:** After a step of 2 s in one gateway's clock, 42% of new calls got 429 for 80 s.
- **Cause:** The age of events uses the local wall clock, and was compared with its minimum from before the step.
- **Fix:** Admission compares the wall clock with the monotonic one at each tick, and moves that minimum by any step over 20 ms.
- **Rejected:** The cluster's time, which follows a local step of up to 200 ms, twice the threshold.
- **Test:** `AdmissionTest.admitsSurgeAfterClockStepOfOneGateway`

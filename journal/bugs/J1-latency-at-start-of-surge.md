# Live calls were delayed at the start of a surge

- **Found by:** a review of the journal (a model).
- **Symptom:** `overload` had a p99 of seconds, and elections. In the queueing model, 15,000 calls/s delayed live calls by over 500 ms.
- **Cause:** A new call causes most of its work after its admission. The limit began two ticks after the delay passed 100 ms, at half of the surge's rate.
- **Fix:** A node reports a queue that grows past 20 ms. Three times an application's usual rate is then limited from its next request,
  starting at half of the rate of the last 0.5 s. From 36% of its capacity, the model's longest delay is 190 ms.
- **Rejected:** Early detection alone, which left 546 ms.
- **Open:** Two runs of `overload` had no election, but a p99 of 285 and 224 ms, and 0.63 and 0.71 of the capacity. `shift-change` refused nothing.
  The delay stayed near 120 ms while the floor was twice the usual rate. Without that floor, and with a target of 30 ms, a busier host gave 193 and 1,285 ms,
  so that variant was not kept. At 60% of its capacity before the surge, the model has 464 ms, and 275 ms with that variant.
  That case is the expected failure `AdmissionTest.keepsLatencyAtTheStartOfSurgeOnBusyCluster`.
- **Cost:** Such a surge can be refused in part at a delay of 40 ms, although it might fit at 100 ms.
- **Test:** `AdmissionTest.keepsLatencyAtTheStartOfSurge`. `admitsFivefoldRiseThatFitsDespitePauses` guards against early refusals.
- **Since:** The admission and the queueing model above are deleted, with their tests. [Admission at each owner](../decisions/admission-at-owners.md) has what remains of this bug on real processes.

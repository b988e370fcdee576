# A moderate surge exceeds the earlier bound of its test (open)

- **Found by:** a review of the tests' history (a model).
- **Cause:** The threshold rose from 40 to 100 ms, and the test's bounds rose with it.
- **Test:** The expected failure `AdmissionTest.keepsSustainedDelayLowDuringModerateSurge` has the earlier bound.

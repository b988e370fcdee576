# A moderate surge exceeded the earlier bounds of its test

- **Found by:** a review of the tests' history (a model).
- **Cause:** The threshold rose from 40 to 100 ms, and the test's bounds rose with it. The delay peaks at over twice its target.
- **Fix:** The target is at most 50 ms during any surge, and 80 ms once the usual rate has proved too high.
- **Test:** `AdmissionTest` has its earlier bounds of 150, 200 and 500 ms again.

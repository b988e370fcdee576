# The owner obtained card digits that the trunk had masked (clocks-2, clocks-3)

- **Found by:** an independent test of clocks (a model).
- **How it showed:** A cut of 2.3 s between two sensitive gathers saved the second one's keys in clear. A backward step of the cluster's clock during a cut saved a whole card number.
- **Cause:** The fix of signals-4 requested every withheld key whose cluster time followed the masking. The application may not have seen the first gather's end by then, and a trunk that is cut off does not learn of a step.
- **Fix:** The owner requests only a key that was typed during the leg's plain gather. The trunk discards the key if the request's time is more than 1 s behind the estimate that timed the key.
- **Cost:** A withheld key outside a plain gather is saved as `X`, as in 0.2.0. Nothing distinguishes it from a key for a second sensitive gather. A request that takes more than 1 s looks like a step, and also gives `X`.
- **Test:** `MaskingScenariosTest.masksKeysOfSecondSensitiveGatherThatCutDelays`, `masksKeysBeforeStopGatherWhenClusterClockStepsBack`

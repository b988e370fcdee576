# One recovery plan had two ids during a rolling upgrade

- **Found by:** an independent test of administration (a model).
- **Symptom:** `recover --yes --plan ID` failed with "is not the current plan" if it reached a node of the other release.
- **Cause:** The id's hash includes the latest recovery's generation, which changed it even if that was 0.
- **Fix:** Generation 0 leaves the hash unchanged. In a cluster that was recovered before, the ids must still differ, or [a plan could run twice](operator-15-forced-plan-ran-twice.md).
- **Test:** `RecoveryPlanTest.givesAFirstRecoveryTheSameIdAsThePreviousRelease`

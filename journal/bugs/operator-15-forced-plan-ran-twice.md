# Repeating a forced recovery ended every live call again

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** The printed `recover --yes --plan ID --force` succeeded a second time, and ended 5 of 5 new calls.

**Cause:** The id of a forced plan included nothing that a recovery changes.

**Fix:** It includes the generation of the latest recovery.

**Test:** `RestoreTest.refusesToRepeatForcedPlan`.

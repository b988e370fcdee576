# With two of five switch nodes down, restarting a third stopped every call

**Found by:** an independent test of faults under load (a model).

**Symptom:** The restarted node never became reachable, so the others lost the majority of the switch nodes.

**Cause:** The check for an old disk opened no group until every group had a majority of witnesses.

**Fix:** After 3 s, a majority of one group or of all nodes starts the node. Each other group stays closed until its own majority has
answered, so an old disk still cannot vote in it.

**Cost:** Such a start takes 3 s.

**Test:** `PartialStartTest.opensEachGroupOnceItsMajorityHasAnswered`.

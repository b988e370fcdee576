# `drain` ignored the majority of the switch nodes

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** With three of six switch nodes lost, `drain` called a fourth safe to stop, and its stop took every call offline.

**Cause:** The check covered only each group's voters.

**Fix:** `NodeReports.findRoleBlocker` also requires the other running, undrained nodes to be online. That covers a sequencer that
breaks a tie, and `remove-node`.

**Cost:** Such a drain waits until the missing nodes are started or removed.

**Test:** `StopBlockerTest.requiresAMajorityOfTheSwitchNodes`.

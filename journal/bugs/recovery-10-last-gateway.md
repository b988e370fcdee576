# `drain` of the last serving gateway ended all delivery

**Found by:** an independent test of recovery (a model).

**Symptom:** With the other gateway down, `drain` succeeded and every stream got 503.

**Cause:** A gateway that is no sequencer votes in no group, so nothing checked it.

**Fix:** `drain` and `remove-node` refuse the only gateway that serves. If the others fail later, `status` no longer calls the
drained one safe to stop.

**Cost:** One round of reports before the change.

**Test:** `StopBlockerTest.requiresAnotherServingGateway`.

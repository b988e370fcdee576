# `add-node` took every call offline

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** After four `add-node` commands on three switch nodes, all shards were offline until a new node started.

**Cause:** `SwitchMajority` counted a member that had never run as unreachable.

**Fix:** An added member is `joining` until the controller's leader reaches it, and counts like a drained one: only while it is
reachable. Before format 3 is active, an addition that would end the majority is refused.

**Cost:** One field of format 3.

**Test:** `ControllerTest.countsAddedNodesOnlyOnceTheyHaveRun`.

# An `expected_version` above the current one was accepted

**Found by:** a review of the code (a model).

**Symptom:** A change with a version of another cluster, or from before a rollback, took effect.

**Cause:** The node may be behind the one that reported the version, so only a lower version was refused.

**Fix:** A higher version is refused too, once an empty change has proven that the node's state is current.

**Test:** `ControllerTest.refusesAnExpectedVersionThatTheClusterHasNotReached`.

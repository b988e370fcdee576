# SIGTERM during a node's start gave status 143

**Found by:** an independent test of storage (a model).

**Symptom:** It showed in the first seconds, and while the node waited for free space.

**Cause:** The shutdown hook was installed last.

**Fix:** It is installed first, and removed if the start fails. A signal before the JVM runs the main method still gives 143.

**Test:** `NodeProcessTest.exitsNormallyOnSigtermDuringItsStart`.

# A trunk could not connect after all switch nodes were replaced

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** The running trunk followed the replacements, but after its next restart it knew only removed nodes.

**Cause:** `add-node` rewrote only the simulator's file, and `remove-node` none.

**Fix:** Both update `switch_nodes` in each trunk's file beside `cluster.json`, and name the files to copy. A trunk still stores nothing, so
one on another host needs that copy.

**Test:** `CommandLineTest.addsAndRemovesNodeWithEveryRole`.

# After a refused `add-node`, the corrected command failed in the same way

**Found by:** an independent test of recoveries (a model).

**Symptom:** The repeat used the first attempt's port, and `cluster.json` kept the refused node.

**Cause:** The command wrote its files first, and a repeat reused them whatever its options.

**Fix:** A final refusal deletes what the command wrote. A repeat whose port or roles differ from the listed node's gets an error.

**Test:** `CommandLineTest.keepsNoFileOfARefusedNode`.

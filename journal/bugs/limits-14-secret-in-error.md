# An indentation error wrote the cluster secret to the log

**Found by:** an independent test of limits and security (a model).

**Symptom:** `previous_secret`, indented as a seed, appeared in the error of the reload.

**Cause:** `HostPort.valueOf` quoted the invalid text, and the maps of addresses accept any key.

**Fix:** The error names only the file, the key and the expected form.

**Cost:** None.

**Test:** `NodeConfigTest.omitsAMisplacedSecretFromTheError`.

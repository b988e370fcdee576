# `restore` ignored `--set cluster_settings`

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** The restored cluster had the backup's values.

**Cause:** The option only wrote a seed, and a seed applies only to a setting that has no value.

**Fix:** Explicit seeds replace the backup's values in the controller's first state.

**Test:** `CommandLineTest.restoresWithTheClusterSettingsOfItsOptions`.

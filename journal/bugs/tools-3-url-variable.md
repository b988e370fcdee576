# CALLSWITCH_URL overrode --cluster

- **Found by:** an independent test of the tools (a model).
- **Symptom:** With the variable set, a command with `--cluster` acted on the other cluster.
- **Cause:** The variable was the default of `--url`, and any URL won.
- **Fix:** An option wins over the variable, whose token is then not sent either. `add-node`, which changes `cluster.json`, ignores it.
- **Test:** `CommandLineTest.prefersTheClusterOptionToTheUrlVariableAndItsToken`.

# A trunk instance that was cut off counted as exited

- **Found by:** run 10 of [the audit of 0.4.0](../decisions/audit-of-0.4.0.md) (a model).
- **Symptom:** All packets of a running instance were dropped for 26 s, with a `trunk_timeout` of 20 s. After 12 s, the nodes logged that it had exited, and ended 73 legs.
  At least 31 of those estimates were never corrected. Two nodes had just restarted on starved CPUs, and closed its connection last.
- **Cause:** A connection that ends soon after a message shows an exit. That time was counted in ticks, which exclude a node's own stalls, so a stalled node took its own timeout for an exit and told the others.
- **Fix:** The time is monotonic, and a loop that has just stalled for 2 s infers no exit, since it reads old messages late.
- **Cost:** If every node stalls when an instance is killed, its legs wait for `trunk_timeout`, or for a later instance with its name.
- **Test:** `CorrectionScenariosTest.keepsLegsOfSilentInstanceWhoseConnectionStalledNodeCloses` has the same symptom without the fix. The audit's run was not repeated.

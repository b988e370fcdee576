# The audit rejected a correct snapshot after a recovery

- **Found by:** the audit's `recovery-under-load.test.ts`.
- **Symptom:** The rule `snapshot` saw a sequence sum of 81 and expected 82.
- **Cause:** A join named a `last_sequence` that the recovery had lost, which the manual permits. The gateway closed that source, but the checker kept it live.
- **Fix:** The checker closes the source, and still reports `causal_order`. Two recorded histories that failed now pass, and their 74 further snapshots matched the feed call by call.
- **Test:** "a snapshot must omit the source of a join that names a lost event" in `checker.test.ts`.

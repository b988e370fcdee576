# A standby with a lost offset got no error

- **Found by:** an independent test of the operator's tools (a model).
- **Symptom:** After a restore, a standby billed five legs twice.
- **Cause:** A lost offset is below every cursor, so the standby started at the cursor.
- **Fix:** An offset with no translation gets 410 before and after the wait.
- **Test:** `RenumberedOffsetsTest`.

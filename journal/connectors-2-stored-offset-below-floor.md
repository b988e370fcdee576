# A stored offset expires before its cursor (open)

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** Billing cannot start after an outage longer than retention.
- **Cause:** Heartbeats move the cursor past the stored offset, and retention waits only for the cursor.
- **Fix:** None yet. The replicated state would need the last matching offset below each cursor. A margin of retention below cursors was considered, but covers only short distances.
- **Test:** The expected failure in `ResumedConnectionTest`.

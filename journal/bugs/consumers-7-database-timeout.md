# A billing instance with a silent database kept its partitions

- **Found by:** an independent test of consumers (a model).
- **Symptom:** It ran and billed nothing.
- **Cause:** Queries had no timeout, and the SDK keeps a partition while its handler runs.
- **Fix:** Connections and queries time out after 20 s, which ends the process.
- **Test:** `billing/database-faults.test.ts`.

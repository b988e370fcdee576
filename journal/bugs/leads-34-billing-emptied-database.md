# A seek bills nothing after a restart on an emptied database (open)

- **Found by:** an independent test of applications (a model), by reading.
- **Symptom:** If billing restarts after its database has lost every row, a later seek to `earliest` bills no lost leg. The example's README has the steps that do.
- **Cause:** An empty database stores the subscription's cursor as its progress, and a partition starts after its progress.
- **Fix:** None was tried. Refusing an empty database would break its documented start at the cursor. Lowering the progress after a seek needs a record of where it started, and every instance would have to skip billed legs.
- **Test:** "a seek bills the lost legs again" in `database-faults.test.ts`, an expected failure.

# A seek billed nothing after a restart on an emptied database

- **Found by:** an independent test of applications (a model), by reading.
- **Symptom:** If billing restarted after its database had lost every row, a later seek to `earliest` billed no lost leg.
- **Cause:** An empty database stores the subscription's cursor as its progress, and a partition starts after its progress.
- **Fix:** A row of `progress` also has the cursor at which it started. Only a seek moves a cursor below that, and the partition then replays from there. The end of the replay is in the row too, so every instance skips the billed legs until then.
- **Rejected:** Refusing an empty database, or starting it at `earliest`. Both break its documented start at the cursor.
- **Test:** "a seek bills the lost legs again" in `database-faults.test.ts`.

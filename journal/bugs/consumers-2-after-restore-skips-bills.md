# With `--after-restore`, billing skipped the bills that its database had lost

- **Found by:** an independent test of consumers (a model).
- **Symptom:** The database went back to an earlier copy, and billing continued with no error.
- **Cause:** The option replaced every stored offset below the cursor by the cursor.
- **Fix:** It replaces only offsets that the cluster has lost, and then replays every retained leg, because the database may be older than the cursor. Any other offset below the cursor gets `cursor_conflict`. A first attempt told a lost offset from one that retention had passed by the error's text; `restore.test.ts` failed with it, because most streams got the same text for both. The error now has `offset_lost`. The option also refuses a lost offset if the subscription has expired since the restore.
- **Cost:** One new member of the problem document. A gateway of 0.2.0 omits it, so the option replaces nothing there.
- **Test:** `billing/database-faults.test.ts`.

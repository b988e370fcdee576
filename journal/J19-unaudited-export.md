# The export of events was not audited

**Found by:** a review of the code (a model).

**Symptom:** `GET /v1/backup/events` wrote no audit record.

**Cause:** Only routes that change something are audited by default, and this one did not opt in.

**Fix:** It starts an audit, as the read of a backup's state does. Records are still dropped while standard error is blocked,
since waiting would stall calls.

**Cost:** Two log records for each page of a backup.

**Test:** `CredentialChangeTest.logsAnExportOfEvents`.

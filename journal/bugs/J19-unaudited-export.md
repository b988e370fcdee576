# The export of events was not audited

**Found by:** a review of the code (a model).

**Symptom:** `GET /v1/backup/events` wrote no audit record.

**Cause:** Only routes that change something are audited by default, and this one did not opt in.

**Fix:** It starts an audit, as the read of a backup's state does. Audit records were also dropped while standard error was blocked.
Waiting would stall calls, so `LogQueue` reserves space for them, and a request whose records do not fit gets 503.

**Cost:** Two log records for each page of a backup.

**Test:** `CredentialChangeTest.logsAnExportOfEvents` and `AuditLogTest`.

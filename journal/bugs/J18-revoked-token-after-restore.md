# A token that was revoked after a backup is valid after a restore

**Found by:** a review of the manual (a model).

**Symptom:** The restored cluster accepts the token. So may a recovered controller, if no surviving node received the revocation.

**Cause:** The backup is the same whether or not a revocation followed it, and nothing else survives.

**Attempt:** With no token restored, the expected failure passed and `restoresSubscriptionsTokensAndSettings` failed. Both restore a backup that holds
the same token, so no rule satisfies both. The change was undone.

**Open:** The only safe rule is to restore no token, which would lock every application out of a restored cluster and break the documented
restore. The operator has to check `callswitch token list` before admitting clients.

**Expected failure:** `BackupTest.refusesATokenThatWasRevokedAfterTheBackup`.

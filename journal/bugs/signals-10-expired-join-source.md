# A join reported an expired superseded call as ended

- **Found by** an independent test of signals and trunks (a model).
- **Symptom:** 409 `call_ended` with no `call_id`, although the call's successor was live.
- **Cause:** `describeMissingSource` answered `call_ended` for every forgotten call.
- **Fix:** it answers `invalid_state`. `request_expired` would say that the join's own outcome is unknown.
- **Test:** `ShardKnownIssuesTest.claimsNoEndOfExpiredSupersededSource`.

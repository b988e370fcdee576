# Waiting signals got the reads of other applications refused

- **Found by:** an independent test of limits (a model).
- **Symptom:** One application's early signals got a quarter of another's reads and hangup signals refused.
- **Cause:** All signals and reads shared application key 0 in `RequestRouter`.
- **Fix:** Each is charged to its application. Signals on trunk connections still share one entry.
- **Cost:** One hash of the name for each read or signal over HTTP.
- **Test:** `ShardKnownIssuesTest.servesReadDuringFloodOfSignals`

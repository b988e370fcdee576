# Waiting signals get the reads of other applications refused

- **Found by** an independent test (a model).
- **Cause:** All signals and reads share application key 0 in `RequestRouter`.
- **Open:** no fix was attempted.
- **Expected failure:** `ShardKnownIssuesTest`.

# A join reports an expired superseded call as ended

- **Found by** an independent test (a model).
- **Cause:** `describeMissingSource` answers `call_ended` for every forgotten call.
- **Open:** no fix was attempted.
- **Expected failure:** `ShardKnownIssuesTest`.

# Digits beyond the last 256 never reach an unreachable trunk

- **Found by** an independent test (a model).
- **Cause:** A leg keeps 256 sent digits, whether or not its trunk has them.
- **Open:** no fix was attempted.
- **Expected failure:** `ShardKnownIssuesTest`.

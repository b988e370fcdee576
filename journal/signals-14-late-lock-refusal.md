# A request behind a join lock is refused after 1.7 s

- **Found by** an independent test (a model).
- **Cause:** The router resends at 0.5 s, and waits for the refusal of that attempt too.
- **Open:** no fix was attempted.
- **Expected failure:** `ShardKnownIssuesTest`.

# A request behind a join lock is refused after 1.7 s

- **Found by** an independent test (a model).
- **Cause:** The router resends at 0.5 s, and waits for the refusal of that attempt too.
- **Fix:** when the first request behind a lock times out, the owner refuses all that wait for it.
- **Cost:** a later request can be refused after less than 1.1 s, although never before the lock is that old.
- **Test:** `ShardKnownIssuesTest.refusesRequestAtLockTimeout`.

# At the backlog limit, a release dropped an earlier answer

- **Found by** an independent test under faults (a model).
- **Symptom:** an answer that the quota had refused was later confirmed with no event.
- **Cause:** only a hangup signal of the same leg let earlier signals pass the quota.
- **Fix:** a release waits for a refused signal, and signals pass the quota while a hangup or timer of their call waits.
- **Test:** `QuotaTest.appliesRefusedAnswerBeforeHangupCommand`.

# The router dequeued callers who still waited

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** A call with a front-desk agent, a monitor or a consulting agent left the queue unserved.
- **Cause:** Any answered leg with an `agent_id` counted as the end of the wait.
- **Fix:** It uses the stay's `answered_at`, and offers a call that has exactly one party.
- **Test:** `queue-router.test.ts`.

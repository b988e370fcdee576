# The router answered a ringing callback

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** An unanswered call was billed.
- **Cause:** It sent `answer` for a leg of either direction.
- **Fix:** It offers an outbound leg only after its phone has answered.
- **Test:** `queue-router.test.ts`.

# The assistant transferred a caller by digits from another queue

- **Found by:** an independent test of consumers and examples (a model).
- **Symptom:** A caller typed 1234 in the queue `ivr`, was enqueued in `assistant`, and was transferred to `sales`.
- **Cause:** The reconciliation of offline calls, which is new in 0.3.0, replayed the whole journal, including events that the subscription omits. The attempt count also included them.
- **Fix:** Both use only the events since the call last entered the queue.
- **Test:** `assistant.test.ts`: "ignores the digits and gathers of a caller's previous queue".

# The assistant transfers by digits from another queue

- **Found by:** an independent test of streams (a model).
- **Symptom:** A caller who had typed an account number elsewhere went to `sales`.
- **Cause:** Reconciliation replayed journal events that the subscription's filter omits.
- **Fix:** It skips the events of other queues.
- **Test:** "ignores a digit that was pressed in another queue" in `assistant.test.ts`.

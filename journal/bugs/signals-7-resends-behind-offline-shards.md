# Offline shards delayed the resends of healthy calls

- **Found by:** an independent test of signals (a model).
- **Symptom:** An answer waited 15 s behind 15,000 hangups of offline shards.
- **Cause:** The trunk's resends had one queue and one budget.
- **Fix:** Shards take turns at the budget.
- **Rejected:** Preferring first resends, because each leg of the backlog has one too.
- **Cost:** The overdue legs are grouped eight times a second.
- **Test:** `PhoneSimulatorTest.resendsSignalOfOneShardDespiteBacklogOfAnother`

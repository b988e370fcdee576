# Offline shards got healthy calls refused

- **Found by:** an independent test of limits (a model).
- **Symptom:** With a third of the shards offline, 62% of the other new calls got 429.
- **Cause:** The fixed wait before `call_offline` counted as queueing delay.
- **Fix:** Admission reads a histogram that omits those replies.
  An owner's reply also states how long the command waited for a join lock or a trunk, and admission subtracts that time.
  A rejection after such a wait still counts.
- **Since:** Admission measures only commits.
- **Test:** `AdmissionFaultTest`

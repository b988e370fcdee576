# Offline shards got healthy calls refused

- **Found by:** an independent test of limits (a model).
- **Symptom:** With a third of the shards offline, 62% of the other new calls got 429.
- **Cause:** The fixed wait before `call_offline` counted as queueing delay.
- **Fix:** Admission reads a histogram that omits those replies.
- **Open:** The waits for a join lock and for an unreachable trunk still count.
- **Test:** `CommandLatenciesTest`

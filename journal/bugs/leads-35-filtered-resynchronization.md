# A filtered stream misses a resynchronization (open)

- **Found by:** a review of the screen-pop (a model).
- **Symptom:** If a call left a stream's queue or agent in events that a recovery lost, the stream gets no `call.resynchronized`. A consumer keeps the call until its next snapshot.
- **Cause:** The event has only the call's current queue and agents, not those that the feed last published.
- **Fix:** None was tried.
- **Test:** `RecoveryTest.resynchronizesACallThatLeftTheFilterInLostEvents`, an expected failure.

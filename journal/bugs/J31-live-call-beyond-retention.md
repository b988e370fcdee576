# History misses a live call whose events have expired

- **Found by:** a review of the documents (a model).
- **Symptom:** Only a snapshot shows such a call, and no time range matches a call that began before the retained events.
- **Cause:** The index and the summaries are built from retained events alone.
- **Fix:** The index knows the last indexed event of each live call. If that has expired, a search takes the call's state from a snapshot, and the index keeps it until the call's next indexed event. A rebuilt index learns of such calls from one snapshot.
- **Cost:** A search that needs a snapshot waits for a replay of the live calls.
- **Test:** `CallHistoryTest.findsALiveCallWhoseEventsHaveExpired` and `findsExpiredLiveCallsByValueAfterARebuildAndUntilTheyEnd`.
- **Unchanged:** A call whose first event has expired has no `started_at`, so no time range matches it, and a rebuilt gateway can order it differently.

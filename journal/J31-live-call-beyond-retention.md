# History misses a live call whose events have expired

- **Found by:** a review of the documents (a model).
- **Symptom:** Only a snapshot shows such a call, and no time range matches a call that began before the retained events.
- **Cause:** The index and the summaries are built from retained events alone.
- **Fix:** Open. A search would have to merge in the live calls, for which the page cursor has no position that all gateways share.
- **Test:** `CallHistoryTest.findsALiveCallWhoseEventsHaveExpired`, an expected failure.

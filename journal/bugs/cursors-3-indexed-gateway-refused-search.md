# An indexed gateway refused an occasional search

- **Found by:** an independent test of cursors (a model).
- **Symptom:** With no fault, 3 of 226 searches on a loaded machine got 503, "This gateway has yet to index 1 events".
- **Cause:** A search waited until the index had reached the end offset of its request, but then required the end offset of its start.
- **Fix:** `IndexUpdater.waitForIndex` passes on the awaited offset. A search still requires the latest end offset if the feed was unavailable
  at the request, or if a recovery or expiry has invalidated the awaited one.
- **Cost:** None.
- **Test:** `CallHistoryTest.refusesNoSearchBecauseOfEventsAfterItsRequest`

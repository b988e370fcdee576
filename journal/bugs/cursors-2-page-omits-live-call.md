# Pages omit a live call that gets an event between them

- **State:** Open.
- **Found by:** an independent test of cursors (a model).
- **Symptom:** The events of 12 live calls expired and the gateway rebuilt its index. A call that was answered between two pages was on neither.
  Even without a rebuild, `number` no longer finds such a call once it is answered, because `leg.answered` names no number.
- **Cause:** A call that only a snapshot supplied has the time 0. At its next indexed event, `EventIndexer.addEvent` gives it that event's time,
  which is above the page cursor, and `addEventPostings` drops its state.
- **Fix:** None was attempted. The index could keep such a call's position, and its state while its start has expired. The position includes
  the call's key, which postings do not store.
- **Test:** `CallHistoryTest.omitsNoExpiredLiveCallThatGetsAnEventBetweenPages` is an expected failure. No test shows the search by number.

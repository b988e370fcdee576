# Pages omit a live call that gets an event between them

- **Found by:** an independent test of cursors (a model).
- **Symptom:** The events of 12 live calls expired and the gateway rebuilt its index. A call that was answered between two pages was on neither.
  Even without a rebuild, `number` no longer finds such a call once it is answered, because `leg.answered` names no number.
- **Cause:** A call that only a snapshot supplied has the time 0. At its next indexed event, `EventIndexer.addEvent` gives it that event's time,
  which is above the page cursor, and `addEventPostings` drops its state.
- **Fix:** Every live call whose creation has expired is summarized from a snapshot's state and its retained events. The state stays until an event that it lacks expires.
  A call that only a snapshot supplied keeps its position in a map by start offset, also after its end. A rebuilt index reads that snapshot before its first page.
- **Limit:** The map is not in the checkpoint, and a gateway that was not rebuilt knows the call's real start. So such a call can still change pages between two gateways, or across a restart.
- **Test:** `CallHistoryTest.omitsNoExpiredLiveCallThatGetsAnEventBetweenPages` and `findsALiveCallByAnExpiredNumberAfterItsNextEvent`.

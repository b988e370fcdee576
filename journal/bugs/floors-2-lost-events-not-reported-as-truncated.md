# Calls that had lost events were reported as `truncated: false`

**Found by:** an independent test of recoveries from copies (a model).

**Symptom:** After `recover` on copies whose `events/` was older than their logs, the history had `truncated: false` for calls with events in the
gap. So had the journal of a call whose last events were in it.

**Cause:** A regression of the attempt at [recovery-7](recovery-7-copies-of-running-nodes.md). The history infers a loss from a missing first event,
which that change kept. The journal infers it from a missing sequence number before a retained event.

**Fix:** The attempt was reverted, so the floor rises past the gap again.

**Cost:** recovery-7 is open: the events before the gap expire.

**Test:** `RestoreTest.reportsEventsLostBetweenSegmentsAndLogsInTimeSearchHistoryAndJournal`.

**Open, and older than that attempt:** If the switch nodes are copies too, a call with an event after the gap can stay `active` in the history, with
`truncated: true`, although its owner answers 410. From reading, the feed's live calls lack it, so the reconciliation never withdraws it. No fix was attempted.
The expected failure is `RestoreTest.reportsNoCallAsActiveThatARecoveryFromOldSegmentsHasLost`.

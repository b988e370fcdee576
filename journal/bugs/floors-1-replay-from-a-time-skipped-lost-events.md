# A replay from a time skipped the events that a recovery had lost

**Found by:** an independent test of recoveries from copies (a model).

**Symptom:** After `recover` on copies whose `events/` was older than their logs, `after_time` and a seek to a time gave 200 and 15 of 20 bills.

**Cause:** A regression of the attempt at [recovery-7](recovery-7-copies-of-running-nodes.md). `TimeSearch` recognizes a loss only by the retention
floor, which that change kept below the lost events.

**Fix:** The attempt was reverted, so the floor rises past the gap again.

**Cost:** recovery-7 is open: the events before the gap expire.

**Test:** `RestoreTest.reportsEventsLostBetweenSegmentsAndLogsInTimeSearchHistoryAndJournal`.

# A restore bills a leg a second time (open)

- **Found by:** a review of the manual (a model).
- **Symptom:** A leg that was live in the backup gets an estimated hangup, although a consumer may have the real one.
- **Cause:** The real hangup is in no backup. Omitting the estimate would lose the bill of every leg that had not ended.
- **Attempt:** With no closing events, the expected failure passed, and `copiesOnlyNewEventsAndEndsACallWhoseEventsHaveExpired` lost its bill. The backup is the
  same whether or not the leg ended later, so no rule satisfies both. The change was undone; the second hangup has `data_loss` and `estimated`.
- **Open:** A consumer that is past the backup gets 410 first, and must skip the legs that it has billed.
- **Test:** The expected failure `BackupTest.billsNoLegAgainThatEndedAfterTheBackup`

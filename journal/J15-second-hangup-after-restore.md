# A restore bills a leg a second time (open)

- **Found by:** a review of the manual (a model).
- **Symptom:** A leg that was live in the backup gets an estimated hangup, although a consumer may have the real one.
- **Cause:** The real hangup is in no backup. Omitting the estimate would lose the bill of every leg that had not ended.
- **Open:** A consumer that is past the backup gets 410 first, and must skip the legs that it has billed.
- **Test:** The expected failure `BackupTest.billsNoLegAgainThatEndedAfterTheBackup`

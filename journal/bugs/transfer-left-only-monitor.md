# An attended transfer left only a monitor of a conference

- **Found by:** a review of the release rules (a model).
- **Symptom:** `attended_transfer` dropped the last party of a conference, although each call must keep one.
- **Cause:** In a conference of parties, the check counted monitors too.
- **Fix:** It counts parties in every call.
- **Test:** `ReleasesTest.rejectsTransferOfConferenceThatKeepsOnlyMonitor`
- **Related:** A failed target of a transfer with `to` and `queue` releases nobody. That is right, because the caller waits in the queue, so the manual was corrected (`keepsQueuedCallerAfterFailureOfTransferTarget`).

# An expired journal named no successors

- **Found by:** an independent test of delivery (a model).
- **Symptom:** A superseded call looked live once its events had expired.
- **Cause:** The empty page ignored the owner's list of successors.
- **Fix:** It uses that list.
- **Test:** `JournalReaderTest.namesTheSuccessorsOfACallWhoseEventsHaveExpired`.

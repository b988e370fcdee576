# A long cut shortens a bill

- **Found by** a review of the earlier journal entries (a model).
- **Symptom:** a trunk that is cut off for over 60 s has its legs ended with short estimates, and its undelivered signals have no event.
- **Cause:** a cut trunk and a dead one look the same.
- **Open:** only an event that corrects a bill after `call.ended` could fix it, and consumers expect one bill a leg. No code was tried.
- **Expected failure:** `BillingScenariosTest.billsPhoneTimeAfterCutThatOutlastsTrunkTimeout`.

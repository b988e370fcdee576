# No test covered the wait in `Proposer.confirmLeadership`

- **Found by:** the [safety review](../decisions/safety-review.md) (a model).
- **Symptom:** Every test passed without the wait for committed entries to be applied.
- **Cause:** No reply depends on it, so only a direct call shows it.
- **Fix:** A test calls it while slow disks delay a commit, and reads the applied state in the callback.
- **Open:** The simulation runs lanes in turn and runs no SDK, so it cannot find their races.
- **Test:** `CommittedEntryTest.appliesEarlierProposalsBeforeItConfirmsLeadership`

# A recovery dropped the last confirmed entries

- **Found by:** a review of the journal (a model).
- **Symptom:** The surviving replica held them, but had not saved their commit, so their calls ended with `data_loss`.
- **Cause:** Keeping the whole tail is [unsafe](../decisions/disaster-recovery.md), and the seed was the only source of the commit index.
- **Fix:** A shard publishes only committed entries, and their events carry the term. The feed now remembers the term of each shard's last entry. A log that ends in that term is committed up to that entry, and the seed keeps it.
- **Cost:** The feed reads three fields of one event for each entry of a shard.
- **Open:** An entry is still dropped if its events had not reached the feed, or if the feed's last entry is of a later term. Nothing that survives then shows that no later leader replaced it.
- **Test:** `RecoveryTest.keepsCallOnlyIfSeedHadSavedItsEntry`. `dropsEntryOfSeedThatWasNeverCommitted` fails if the seed keeps its whole tail.
- **Expected failure:** `RecoveryTest.keepsAConfirmedCallThatOnlyTheSeedHolds`

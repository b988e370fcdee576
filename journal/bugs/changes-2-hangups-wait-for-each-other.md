# Two delayed hangups from before a join wait for each other

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** After 3.5 s one was discarded, and billed as an estimated `peer_hangup` with the right `ended_at`.
- **Cause:** A peer's release moves to the join's time, so each hangup needs the other leg's signals through that time.
- **Fix:** Where a release moves to such a later time, it skips a peer whose own earlier hangup has arrived. Two hangups are then ordered by their own times alone. Skipping that peer in every release failed seed 42, in which a dialed leg stayed alone.
- **Test:** `BillingScenariosTest.appliesBothHangupsThatPrecedeJoin`

# A recovery of a shard can break order and omit hangups (partly fixed)

- **Found by:** a review of the journal (a model).
- **Symptom:** A call X entered a lost call, which entered a surviving one. A leg of X that the surviving call lacked got no `leg.hangup`.
- **Cause:** The owner knew only that X was superseded, and not which of its legs had moved, so it hung up none.
- **Fix:** The feed names the legs that have reappeared, and the owner gives each other leg an estimated hangup.
- **Test:** `RecoveryTest.billsTheLegThatLeftALostCallBetweenTwoSurvivingOnes`
- **Open:** A leg that left a join's direct source in lost events gets no hangup, because the join has closed that call. A call can precede its ancestor, because only the lost call links the two. A sequence can name two events, because nothing records the lost one. See [the earlier work](../decisions/disaster-recovery.md).
- **Expected failure:** `RecoveryTest.billsTheLegThatLeftTheSourceOfASurvivingJoin`

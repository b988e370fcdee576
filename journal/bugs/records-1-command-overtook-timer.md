# A command overtook a timer that waited for the manual trunk

- **Found by:** an independent test of call records (a model).
- **Symptom:** After an outage, `hangup` billed a target 12 s past its ring timeout with no `estimated`, and `answer` succeeded after that timeout.
- **Cause:** The timer waits 3 s for retried signals of the trunk `manual`. The command checked that trunk only at its own time, which follows the outage.
- **Fix:** `ReleaseWaits` also checks it at the call's overdue deadline.
- **Cost:** Such a command takes up to 3 s.
- **Test:** `ShardKnownIssuesTest.firesRingTimerFromOutageBeforeCommand`
- **Sibling:** With no overdue timer, a `hangup` command overtook a posted hangup from the outage. That signal got 409, and the bill was too long with no mark.
  Making every command wait stalled each handoff (changes-3). Now only `hangup` waits, and only after an election that was no transfer, or an owner's stall of over 1 s (`savesPostedHangupFromOutageBeforeCommand`).
  It waits until 3 s after that outage, if the call has an older leg on the trunk `manual`. The legs stay live and billed meanwhile.
- **Open:** A handoff within those 3 s ends the wait, because the next owner does not know of the outage (`savesPostedHangupFromOutageBeforeCommandDespiteHandoff`, an expected failure). A transfer that releases such a leg does not wait.

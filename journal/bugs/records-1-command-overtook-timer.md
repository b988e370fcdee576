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
- **Sibling:** A handoff within those 3 s ended the wait, and a transfer did not wait. An owner now logs the end of an outage, which the next owner inherits,
  and every command that can release a leg waits. A periodic record was tried first, so that a handoff during a stall would count too. It woke every idle shard, and
  gained nothing, because a request that waits at a stalled owner is redirected, not failed.

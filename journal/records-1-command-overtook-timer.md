# A command overtook a timer that waited for the manual trunk

- **Found by:** an independent test of call records (a model).
- **Symptom:** After an outage, `hangup` billed a target 12 s past its ring timeout with no `estimated`, and `answer` succeeded after that timeout.
- **Cause:** The timer waits 3 s for retried signals of the trunk `manual`. The command checked that trunk only at its own time, which follows the outage.
- **Fix:** `ReleaseWaits` also checks it at the call's overdue deadline.
- **Cost:** Such a command takes up to 3 s.
- **Test:** `ShardKnownIssuesTest.firesRingTimerFromOutageBeforeCommand`
- **Open:** With no overdue timer, a `hangup` command still overtakes a posted hangup from the outage. That signal gets 409, and the bill is too long with no mark (`savesPostedHangupFromOutageBeforeCommand`, an expected failure).
  Making every command wait stalled each handoff (changes-3). A new owner would have to know the length of the outage, which was not tried.

# A consumer's own acknowledgment makes its reconnect fail

- **Found by:** an independent test of streams (a model).
- **Symptom:** A consumer ended with `cursor_conflict` after a stalled stream.
- **Cause:** Its acknowledgment moved the cursor over events that its predecessor had acknowledged by call, and it resumed below them.
- **Fix:** If a stream that has already started gets `cursor_conflict`, its next attempt starts at the cursor. The resumed epoch excludes another consumer and a seek.
- **Test:** "resumes at the cursor if its own acknowledgment has moved that past its received events" in `partition-ownership.test.ts`, and `PartitionOwnershipTest.resumesAtACursorThatHasPassedItsReceivedEvents`.

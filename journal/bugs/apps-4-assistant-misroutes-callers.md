# The assistant abandoned or misrouted callers in five cases

- **Found by:** an independent test of consumers and examples (a model).
- **Symptom:** A caller got no further menu after a supervisor's hangup or join. One was transferred by a digit of another queue's gather, and one by words to an agent. A call that was enqueued after its creation was never answered.
- **Cause:** The stream, the reconciliation and the attempt count each had their own rule for which events count.
- **Fix:** All three use `caller-events.ts`: the leg's events, through joins and splits, since it entered the queue or last spoke to another party. A gather counts only if it started among them. `call.enqueued` answers an inbound leg that still rings.
- **Cost:** One journal read for each event that can cause a command.
- **Test:** `assistant.test.ts`: "answers an incoming call that is enqueued after its creation", and the test after it.

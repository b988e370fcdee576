# The assistant abandoned a caller after an unanswered dial

- **Found by:** an independent test of consumers and examples (a model).
- **Symptom:** A gather ended while a dialed agent rang, and the caller got no further menu or transfer. A monitored caller got a third attempt.
- **Cause:** The event was skipped because a ringing leg is a party, and the reconciliation started after that leg's hangup. Attempts were counted in one call's journal.
- **Fix:** The hangup of an unanswered leg does not limit the reconciliation. The count follows the leg through joins and splits.
- **Test:** `assistant.test.ts`: "continues the menu after a dial that is not answered" and "counts the attempts from before a supervisor has joined".

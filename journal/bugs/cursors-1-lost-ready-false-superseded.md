# A lost `ready` message stopped the only consumer

- **Found by:** an independent test of cursors (a model).
- **Symptom:** A consumer of either SDK resumed at the cursor after `cursor_conflict`, lost that connection's `ready` message, and ended with a false `consumer_superseded`. No event was lost.
- **Cause:** The next attempt conflicts again, and the fix of apps-2 verifies an epoch that the consumer's own connection has replaced.
- **Fix:** Both SDKs verify an epoch only once.
- **Cost:** Through a gateway of 0.2.0, a consumer does not detect a subscription that is recreated between the verification and the next `ready` message. That interval now includes failed attempts.
- **Test:** "resumes at the cursor again after a lost ready message" in `partition-ownership.test.ts`, and `PartitionOwnershipTest.resumesAtTheCursorAgainAfterALostReadyMessage`.

# On 0.2.0, a consumer skipped events and took a recreated subscription

- **Found by:** an independent test of consumers and examples (a model).
- **Symptom:** It handled 2 of 7 events with no error, and superseded the new subscription's consumer.
- **Cause:** The fix of streams-2 answers `cursor_conflict` by resuming at the cursor. It relied on `Callswitch-Resume-Epoch`, which 0.2.0 ignores.
- **Fix:** Both SDKs first acknowledge offset 0 with their epoch, which every release refuses if the epoch is not current. A consumer with tickets acknowledges nothing, so it ends with the conflict.
- **Cost:** One request. The fix caused cursors-1.
- **Test:** "does not resume at the cursor of a recreated subscription" in `partition-ownership.test.ts`, and `PartitionOwnershipTest.doesNotResumeAtTheCursorOfARecreatedSubscription`.

# A successor answers 410 instead of the first outcome (open)

- **Found by:** a review of the journal (a model).
- **Cause:** It inherits a bounded number of outcomes.
- **Open:** [calls-6](calls-6-successor-repeated-commands.md) has the fix of repeated effects, and the rejected designs.
- **Also open:** A live conference with over 64 KiB of outcomes runs an id that is no UUIDv7 again, from the first join that follows the close of that command's call by 15 minutes. Such an id has no time, so bounded memory cannot tell it from a new one.
- **Test:** The expected failures `ShardKnownIssuesTest.returnsOutcomeOfDroppedUuidV7` and `AncestorIdTest.repeatsNoExpiredConferenceCommandAfterItsCallHasExpired`

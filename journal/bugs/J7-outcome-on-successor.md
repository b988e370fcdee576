# A successor answers 410 instead of the first outcome (open)

- **Found by:** a review of the journal (a model).
- **Cause:** It inherits a bounded number of outcomes.
- **Open:** [calls-6](calls-6-successor-repeated-commands.md) has the fix of repeated effects, and the rejected designs.
  A search of the stored ancestors would cover only those in the successor's own shard, and most joins cross shards.
- **Avoided by:** [following commands](../decisions/following-commands.md), whose retries keep their address.
- **Test:** The expected failure `ShardKnownIssuesTest.returnsOutcomeOfDroppedUuidV7`

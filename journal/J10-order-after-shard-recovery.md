# A recovery of a shard can break order and omit hangups (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** A call can precede its ancestor, and a sequence can name two events. See [the earlier work](disaster-recovery.md).
- **Open:** No further fix was tried, and no test shows it.

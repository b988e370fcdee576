# A large snapshot delays other consumers (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** With 400,000 calls they were up to 5 s late. See [the earlier work](feed-leader.md).
- **Open:** No further fix was tried, and no test shows it.

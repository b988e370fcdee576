# A live call's ancestry grows without bound (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Feed replicas keep 48 bytes for each of its joins and splits. See [the earlier work](bounded-inheritance.md).
- **Open:** No further fix was tried, and no test shows it.

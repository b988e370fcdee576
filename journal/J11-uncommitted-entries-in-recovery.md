# A recovery drops the last confirmed entries (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** The surviving replica holds them, but does not know that they were committed. See [the earlier work](disaster-recovery.md).
- **Open:** No further fix was tried, and no test shows it.

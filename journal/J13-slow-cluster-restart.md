# A restart of all nodes exceeds its limit (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Commands returned after 11.5 s instead of 10 s. See [the earlier work](cluster-restart.md).
- **Open:** No further fix was tried, and no test shows it.

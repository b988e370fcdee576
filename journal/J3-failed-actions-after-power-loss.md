# Actions failed after two power losses (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** One run had 36 failed actions and 940 elections, and lost nothing. A later run held. See [the earlier work](cluster-restart.md).
- **Open:** No further fix was tried, and no test shows it.

# Consumers drifted behind with 9 ms rounds (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** The mechanism is unknown, and a later run held. See [the earlier work](round-interval.md).
- **Open:** No further fix was tried, and no test shows it.

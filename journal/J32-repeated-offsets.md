# Offsets and ids can repeat (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** They derive from the clock, so close restores or a clock that is set back can reuse them. See [the earlier work](unique-offsets-and-ids.md).
- **Open:** No further fix was tried, and no test shows it.

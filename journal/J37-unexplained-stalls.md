# Long stalls on overloaded machines (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** They lasted up to 46 s, and did not repeat. See [the earlier work](stalls.md).
- **Open:** No further fix was tried, and no test shows it.

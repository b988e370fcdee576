# Admission does not limit a flood of signals (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Only new calls and commands count toward a surge. See [the earlier work](admission.md).
- **Open:** No further fix was tried, and no test shows it.

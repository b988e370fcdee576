# Compression reveals lengths under TLS (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** It needs opt-in compression, and an observer who can put text into calls. See [the earlier work](../decisions/stream-compression.md).
- **Open:** No further fix was tried, and no test shows it.

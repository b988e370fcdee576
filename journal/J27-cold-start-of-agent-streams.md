# Agent streams fall behind in a cold start (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** 7,000 streams that acknowledge every millisecond were up to 1.2 s late on 8 cores. See [the earlier work](delivery-rounds.md).
- **Open:** No further fix was tried, and no test shows it.

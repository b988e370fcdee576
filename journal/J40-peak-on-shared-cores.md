# The peak sometimes collapses on 8 shared cores (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Two runs had a p99 of over 1 s, beside others of 26 to 83 ms. See [the earlier work](round-stalls.md).
- **Open:** No further fix was tried, and no test shows it.

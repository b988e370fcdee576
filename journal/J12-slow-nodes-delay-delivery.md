# Slow nodes keep delivery late (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** `gray-failure` misses its limit when a gateway's link is slow. See [the earlier work](gray-failures.md).
- **Open:** No further fix was tried, and no test shows it.

# A reconnect storm delayed commands (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** One run had a p99 of 318 ms, and a later one 19 ms. See [the earlier work](slow-leaders.md).
- **Open:** No further fix was tried, and no test shows it.

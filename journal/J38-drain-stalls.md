# A drain can stall calls for over 1 s (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** One stall of 1.8 s during conference churn did not repeat. See [the earlier work](gray-failures.md).
- **Open:** No further fix was tried, and no test shows it.

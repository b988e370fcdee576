# Admission delays a load that fits (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** After a cold start on a saturated machine, refused calls built a backlog of retries. See [the earlier work](admission.md).
- **Open:** No further fix was tried, and no test shows it.

# A collapse at eight times the peak does not end (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Admission did not recover a cluster after a step to 201,000 events/s. A later run held. See [the earlier work](delivery-at-high-rates.md).
- **Open:** No further fix was tried, and no test shows it.

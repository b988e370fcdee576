# Long stalls on overloaded machines (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** They lasted up to 46 s, and did not repeat. See [the earlier work](../decisions/stalls.md).
- **Evidence:** The first did not repeat in 16 kills. Two later runs at the peak, with 38 and 30 overlapping faults, had no violation.
- **Conclusion:** Two of the cases had a machine without spare CPU or memory. No mechanism is known, so no test shows it.

# Consumers drifted behind with 9 ms rounds (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** The mechanism is unknown, and a later run held. See [the earlier work](../decisions/round-interval.md).
- **Evidence:** With 24 switch nodes at the peak and 9 ms rounds for 200 s, the highest lag was 1.7 s, including an acknowledgment interval of 1 s, with no trend.
  In one run of 0.3.0 on 32 idle cores, 24 nodes with default rounds had a p99 of 15 ms for 60 s.
- **Conclusion:** It did not repeat, and those rounds are not the default. No test shows it.

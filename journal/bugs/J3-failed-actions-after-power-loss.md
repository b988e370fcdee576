# Actions failed after two power losses (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** One run had 36 failed actions and 940 elections, and lost nothing. A later run held. See [the earlier work](../decisions/cluster-restart.md).
- **Evidence:** Two later runs had no failed or unfinished action: two power losses at scale 0.5, and two SIGKILLs of all nodes at the full peak.
- **Conclusion:** It did not repeat, and nothing was lost. The cause is unknown, so no test shows it.

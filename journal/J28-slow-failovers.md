# Some failovers exceed their limits (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** A paused gateway stalled causal partitions for 1.56 s, and a failover through a proxy took 4.5 s. See [the earlier work](sdks-behind-proxies.md).
- **Open:** No further fix was tried, and no test shows it.

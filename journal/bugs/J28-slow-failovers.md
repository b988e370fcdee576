# Some failovers exceed their limits (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** A paused gateway stalled causal partitions for 1.56 s, and a failover through a proxy took 4.5 s. See [the earlier work](../decisions/sdks-behind-proxies.md).
- **Evidence:** After a kill of the gateway with all 300 consumers at the peak, release 0.2.0 had all live again within about 4 s, and lost nothing. The other cases were not measured again.
- **Conclusion:** The limits are those of workloads, and no guarantees. No mechanism is known, so no test shows it.

# A reconnect storm delayed commands (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** One run had a p99 of 318 ms, and a later one 19 ms. See [the earlier work](../decisions/slow-leaders.md).
- **Evidence:** After a kill of the gateway with all 300 consumers at the peak, the commands of release 0.2.0 had a p99 of 91 ms.
  In one run of 0.3.0 on 32 idle cores, `reconnect-storm` had 53 ms.
- **Conclusion:** It did not repeat in two runs. The cause is unknown, so no test shows it.

# Consumers catch up slowly at the peak (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Lag outlasted the faults that caused it. The fixes of peak-1 and peak-2 remove two causes, and were not measured at the peak. See [the earlier work](../decisions/audit.md).
- **Evidence:** Release 0.2.0 repeated it after 60 s without gateways: the gateway with 159 streams never caught up, while two others did. That is [peak-2](peak-2-lagging-streams.md).
- **Conclusion:** Both known causes have fixes and tests. Until the outage is repeated at the peak, a third is not excluded.

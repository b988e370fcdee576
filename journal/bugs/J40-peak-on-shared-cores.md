# The peak sometimes collapses on 8 shared cores (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Two runs had a p99 of over 1 s, beside others of 26 to 83 ms. See [the earlier work](../decisions/round-stalls.md).
- **Evidence:** Three runs of `shift-change` on 32 cores had a p99 of 107, 74 and 13 ms on release 0.2.0, the first two while the host withheld two to three cores.
  In one run of 0.3.0 on 32 idle cores, the p99 was 12 ms.
- **Conclusion:** It appeared only on machines without spare CPU. [Admission](J1-latency-at-start-of-surge.md) refuses the usual rate of calls only after seconds of severe delay,
  so that a failover refuses nothing. The queueing model therefore exceeds 200 ms when the capacity falls just below the load. That this caused the real runs is not established, and no fix was tried.
- **Test:** The expected failure `AdmissionTest.keepsLatencyAtTheStartOfCapacityLoss`
- **Since:** The admission and the queueing model above are deleted, with their tests. [Admission at each owner](../decisions/admission-at-owners.md) has what remains of this bug on real processes.

# Admission delays a load that fits (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** After a cold start on a saturated machine, refused calls built a backlog of retries. See [the earlier work](../decisions/admission.md).
- **Evidence:** In the queueing model, the cluster stays at its capacity until the retries have cleared, and then refuses nothing: `AdmissionTest.usesTheWholeCapacityUntilTheRetriesOfColdStartHaveCleared`.
  In one run of 0.3.0 on 32 idle cores, `shift-change` refused nothing.
- **Conclusion:** A cold cluster that cannot carry its load must refuse new calls, and their retries wait for spare capacity. The model shows no needless refusal. The saturated machine was not measured again.

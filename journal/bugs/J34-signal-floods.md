# A flood of signals delays live calls (open)

- **Found by:** a review of the journal (a model).
- **Cause:** Admission promises never to refuse a signal. If signals alone exceed the spare capacity, refusing new calls cannot keep the latency.
  Over HTTP, the quota on an application's request rate bounds signals and malformed requests. A trunk's own connection has no such quota.
- **Open:** No fix was built. It would have to delay the flooding trunk's signals instead of refusing them, and a delayed signal also delays the commands that wait for it.
- **Test:** The expected failure `AdmissionTest.keepsLatencyDuringFloodOfSignals`
- **Since:** The admission and the queueing model above are deleted, with their tests. [Admission at each owner](../decisions/admission-at-owners.md) has what remains of this bug on real processes.
- **Now:** [Backpressure](../decisions/backpressure-and-floors.md) keeps a flood in its sender, and no run had an election. Its first seconds still delay other applications.

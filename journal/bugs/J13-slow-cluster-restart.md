# A restart of all nodes exceeds its limit (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Commands returned after 11.5 s instead of 10 s. See [the earlier work](../decisions/cluster-restart.md).
- **Evidence:** After two SIGKILLs of all nodes at the peak, release 0.2.0 delivered its first events after 10 and 11 s, and lost nothing.
  In one run of 0.3.0 on 32 idle cores, commands returned after 9.7 s.
- **Conclusion:** The 10 s are a workload's limit, and no guarantee. The time goes to starting and compiling, which a deterministic test cannot show.

A later full-scale run of `cluster-crash` took 10.5 s, so the limit does not always hold. No fix was tried. Only that workload shows it, because the simulation has no time for a JVM's start.

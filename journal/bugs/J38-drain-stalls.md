# A drain can stall calls for over 1 s (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** One stall of 1.8 s during conference churn did not repeat. See [the earlier work](../decisions/gray-failures.md).
- **Evidence:** Three runs of `rolling-drain` on release 0.2.0 stalled for 149, 220 and 599 ms, the last while the host withheld a core. Their drains took at most 3.2 s.
  In one run of 0.3.0 on 32 idle cores, the stall was 204 ms.
- **Conclusion:** A stall of 1 s did not repeat, and the promised minute for a drain held. No test shows it.

# Agent streams fall behind in a cold start (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** 7,000 streams that acknowledge every millisecond were up to 1.2 s late on 8 cores. See [the earlier work](../decisions/delivery-rounds.md).
- **Evidence:** It was not measured again.
- **Conclusion:** The promised latency is for 300 consumers. The lag came with a cold start on shared cores, which a deterministic test cannot show.

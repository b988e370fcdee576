# A live call's ancestry grows without bound (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Feed replicas keep 48 bytes for each of its joins and splits. See [the earlier work](../decisions/bounded-inheritance.md).
- **Open:** A filter may name any ancestor, so an exact answer needs state that grows with their number, and a limit would silently omit events. Moving the edges to disk was not tried.
- **Test:** The expected failure `LineageTest.boundsAncestryOfOneLiveCall`

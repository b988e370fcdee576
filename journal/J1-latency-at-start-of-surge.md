# Live calls are delayed at the start of a surge (open)

- **Found by:** a review of the journal (a model).
- **Cause:** A new call causes most of its work after its admission. See [admission](admission.md#collapse-at-the-start-of-a-surge), which has the failed attempts.
- **Test:** The expected failure `AdmissionTest.keepsLatencyAtTheStartOfSurge`

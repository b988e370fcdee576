# An acknowledgment was dropped after a recovery

- **Found by:** an independent test of the operator's tools (a model).
- **Symptom:** It got 200, and its events came again.
- **Cause:** Its offset was not translated, so it looked like a repeat.
- **Fix:** The gateway translates each offset before merging. A lost one gets 410, and one that is renumbered during its save gets `outcome_unknown`.
- **Test:** `RenumberedOffsetsTest`.

# An adapter's slow clock counted as the age of its keys

- **Found by:** an independent test of clocks (a model).
- **Symptom:** An adapter set `occurred_at` from a wall clock that was 30 s slow. The keys of a plain gather after a sensitive one were saved as `X`.
- **Cause:** `TrunkLeg.addSignal` measured the signal's age on the leg's clock, which the first directive had advanced to the cluster's time.
- **Fix:** The age is measured on the wall clock. `occurred_at` keeps the adapter's value.
- **Cost:** None.
- **Test:** `MaskingScenariosTest.masksByAgeOfKeysThatAdapterDatesWithSlowClock`

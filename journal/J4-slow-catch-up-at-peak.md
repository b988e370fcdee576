# Consumers catch up slowly at the peak (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** Lag outlasted the faults that caused it. The fixes of peak-1 and peak-2 remove two causes, and were not measured at the peak. See [the earlier work](audit.md).
- **Open:** No further fix was tried, and no test shows it.

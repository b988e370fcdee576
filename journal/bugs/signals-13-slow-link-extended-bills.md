# A slow link to a restarted trunk extended lost bills

- **Found by** an independent test of signals and trunks (a model).
- **Symptom:** `trunk_lost` bills ended up to 2.5 s after the trunk had died.
- **Cause:** a process's start was computed from the time of the request, which a delay made too early.
- **Fix:** it is computed from the receipt of the report, and the earliest result is kept.
- **Test:** `TrunkStartTest`.

# A stay that 0.1.0 answered is reported as abandoned

- **Found by** an independent test of recovery (a model).
- **Symptom:** `abandoned: true`, and the dialed leg stays live.
- **Cause:** the state of 0.1.0 has no `answered_at` or `dialed`.
- **Open:** no fix was attempted.
- **Expected failure:** none.

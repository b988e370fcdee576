# After the upgrade from 0.1.0, `restore` bills live calls as 0 s

- **Found by** an independent test of recovery (a model).
- **Symptom:** `ended_at` is `created_at`.
- **Cause:** a checkpoint of 0.1.0 has no time of a call's last event.
- **Open:** no fix was attempted.
- **Expected failure:** none.

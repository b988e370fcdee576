# After the upgrade from 0.1.0, `restore` bills live calls as 0 s

- **Found by** an independent test of recovery (a model).
- **Symptom:** `ended_at` is `created_at`.
- **Cause:** a checkpoint of 0.1.0 has no time of a call's last event.
- **Fix:** `restore` finds that time in the backup's events. If the call's events have expired, it uses the oldest retained event, or the time of the backup.
- **Cost:** one more pass over the backup, only if it has such a call.
- **Test:** `RestoredClusterTest`.

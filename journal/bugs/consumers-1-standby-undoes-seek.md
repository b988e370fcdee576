# A standby undid a seek

- **Found by:** an independent test of consumers (a model).
- **Symptom:** A standby that waited with an offset skipped the replay of a backward seek.
- **Cause:** It started at the greater of the cursor and an offset from before the seek.
- **Fix:** A seek or deletion discards the offsets of waiting standbys.
- **Test:** `StandbyTest`.

# A reset during a reconnect lets a standby repeat events

- **Found by:** an independent test of applications (a model), as a lead.
- **Symptom:** In a simulated gateway, a standby took the partition after 0.3 s, although its holder had unacknowledged events.
- **Cause:** A stream that had not started counted as having no backlog.
- **Fix:** It counts as having one, so a balanced holder gets 2 s.
- **Test:** `StandbyTest.waitsForAnInstanceWhoseReconnectIsResetBeforeItsReadyMessage`.

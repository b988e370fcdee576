# The wallboard said that it was live while it was behind

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** On a slow link its figures were 20 s old.
- **Cause:** It tracked only the connection.
- **Fix:** It asks for the newest offset once a second, and is live only if it has reached one that it asked for in the last 5 s.
- **Test:** `wallboard.test.ts`.

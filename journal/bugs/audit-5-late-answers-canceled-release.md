# Late answers canceled a release

- **Found by:** an independent test of calls (a model).
- **Symptom:** During a cut, two dialed agents answered 5 s after their caller had hung up, and stayed connected to each other.
- **Cause:** The release rule counted answers whatever their time.
- **Fix:** Dialed parties that all answered over 1 s after the hangup are released. A single answer after an overdue ring deadline still stands, because that phone talks; the manual now says so.
- **Test:** `LateSignalTest.releasesAgentsWhoBothAnsweredAfterHangupOfCaller`

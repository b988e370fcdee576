# A resumed gateway answered 401 to a token that was created during its pause

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** Four or five of 12 consumers with a valid token ended with `unauthorized`.
- **Cause:** Whether the node knew every token was computed on a tick, from a status that dated from before the pause.
- **Fix:** Each request checks a deadline of 500 ms after the last tick. After a longer gap, an unknown token gets 503 until a majority of the controller's voters has answered a new query, and the node has applied the highest reported version. A running node whose controller replica lags is not covered.
- **Cost:** An invalid token gets 503 instead of 401 just after a pause, and for as long as the controller then lacks a majority.
- **Test:** `StaleNodeTest`.

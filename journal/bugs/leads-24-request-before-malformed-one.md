# A request got no response if a malformed one followed it

- **Found by:** a review of the HTTP server (a model), by reading.
- **Symptom:** The connection closed, so the outcome of a valid pipelined command was unknown.
- **Cause:** The refusal had no position in the queue of responses.
- **Fix:** It is sent after the earlier responses. No later request runs.
- **Test:** `HttpServerTest.answersTheRequestsBeforeARefusedOne`.

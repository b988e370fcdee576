# A lagging journal made the assistant choose another command, and exit with 422

- **Found by:** a review of the examples (a model), by reading.
- **Symptom:** A caller got a third attempt. An instance that sent the other command for the same event exited with `request_id_conflict`.
- **Cause:** It counted the attempts in a journal, whose gateway may be behind that of the stream.
- **Fix:** It waits until the journal has the event. Retention or changed rules can still cause a conflict, and then the first command stands.
- **Test:** `assistant.test.ts`: "counts every attempt although the journal lags, and continues after a request id conflict".

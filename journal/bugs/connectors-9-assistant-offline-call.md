# One offline call ended every assistant instance

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** Each instance took over the same event and exited.
- **Cause:** The handler threw a temporary error.
- **Fix:** It acknowledges that event. A periodic pass over the live calls' journals sends the commands that have no result, with the same request ids. Retrying in the handler would have stopped the partition after 8,192 further events.
- **Test:** `assistant.test.ts`.

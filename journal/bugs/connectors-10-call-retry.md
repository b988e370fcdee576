# `call` hid an unknown outcome

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** After a lost response, the operator repeated `call originate` and made a second call.
- **Cause:** The command went as a plain POST, which is not retried, and the error named neither the outcome nor the request id.
- **Fix:** It uses the SDK's retrying methods. Every error with an unknown outcome says so, with the request id if there is one.
- **Test:** `CommandLineTest.retriesACommandWhoseResponseIsLost` and `printsTheRequestIdOfACommandWithAnUnknownOutcome`.

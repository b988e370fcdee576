# Java hid a generated request id

- **Found by:** an independent test of consumers (a model).
- **Symptom:** A resend after `UNKNOWN` created a second call.
- **Cause:** Only a private copy of the command had the id.
- **Fix:** `CallswitchException.getRequestId` returns it.
- **Test:** `RequestErrorTest`.

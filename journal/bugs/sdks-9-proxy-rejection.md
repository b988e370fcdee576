# Java reported REJECTED after an effect

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** A proxy's 404 for a retry hid a command that had taken effect.
- **Cause:** Any 4xx counted as the outcome of all attempts.
- **Fix:** Only a response with an `outcome` does.
- **Test:** `RequestErrorTest`.

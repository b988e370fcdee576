# A Java filter value was split

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** `sales,emea` returned the calls of two other queues.
- **Cause:** A gateway splits query values at commas.
- **Fix:** The SDK refuses such a value.
- **Test:** `RequestErrorTest`.

# The manual's ticket snippet stopped at a 502

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** The consumer ended for good.
- **Cause:** The snippet returned an error's body as a path.
- **Fix:** It throws, which the SDK retries.
- **Test:** `deployments.test.ts`.

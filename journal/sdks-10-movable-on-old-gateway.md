# Consumers with several URLs fail on 0.1.0 (open)

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** They stop with `invalid_request`.
- **Cause:** That release does not know `movable`.
- **Fix:** None yet.
- **Test:** The expected failure in `deployments.test.ts`.

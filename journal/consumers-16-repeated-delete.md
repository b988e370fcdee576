# A deletion behind nginx is reported as rejected (open)

- **Found by:** an independent test of consumers (a model).
- **Symptom:** A gateway died before its response, and the SDK reported `subscription_not_found`.
- **Cause:** nginx repeats a `DELETE` on the next gateway.
- **Fix:** None yet.
- **Test:** The expected failure in `deployments.test.ts`.

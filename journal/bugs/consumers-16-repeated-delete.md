# A deletion behind nginx was reported as rejected

- **Found by:** an independent test of consumers (a model).
- **Symptom:** A gateway died before its response, and the SDK reported `subscription_not_found`.
- **Cause:** nginx repeats a `DELETE` on the next gateway.
- **Fix:** Both SDKs read the subscription first. If it existed and the deletion finds none, they return what they read. Disabling nginx's repeats was rejected, since it also ends the failover of other requests.
- **Cost:** One more request for each deletion. Two concurrent deletions can both succeed.
- **Test:** `deployments.test.ts` and `SubscriptionRequestsTest`.

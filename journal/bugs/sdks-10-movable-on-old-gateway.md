# Consumers with several URLs failed on 0.1.0

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** They stopped with `invalid_request`.
- **Cause:** That release does not know `movable`.
- **Fix:** After that refusal, both SDKs repeat the request without the parameter. The next reconnect has it again, because the cluster may have been upgraded.
- **Cost:** One more request for each connection to 0.1.0. TypeScript also repeats after any other 400 or 401, because a ticket's refusal does not name the parameter.
- **Test:** `deployments.test.ts` and `SubscriptionRequestsTest.omitsMovableForAGatewayThatDoesNotKnowIt`.

# One offline caller stopped the router

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** Callers in healthy shards got no offer.
- **Cause:** Offers ran in turn, and the offline call was always first.
- **Fix:** Offers run concurrently. An offline call is polled with no agent reserved, until it returns.
- **Test:** `queue-router.test.ts`.

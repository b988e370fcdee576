# Unread responses of public routes hung a node

**Found by:** an independent test of consumers (a model).

**Symptom:** 9,000 connections that each requested `/openapi.json` and read nothing hung a node with a heap of 1 GiB.

**Cause:** Only an application's large responses were charged to a budget.

**Fix:** Connections without a token share one entry of that budget, for every method.

**Cost:** While such clients hold their share, large public responses get 429. Health checks are too small to be charged.

**Test:** `HttpServerTest.boundsTheUnreadResponsesOfClientsWithoutAToken`.

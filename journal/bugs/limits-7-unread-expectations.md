# One connection without a token exhausted a node's memory

**Found by:** an independent test of limits and security (a model).

**Symptom:** Pipelined requests with an unknown `Expect` header, or CORS preflights, were read and answered without bound while
the client read nothing.

**Cause:** Netty's aggregator and CORS handler wrote responses ahead of `HttpConnection`, which has the only backpressure.

**Fix:** Every response passes through the queue of `HttpConnection`. `CorsPolicy` replaces the CORS handler, and a 100 response
waits for the earlier responses.

**Cost:** An unknown expectation is ignored instead of getting 417.

**Test:** `HttpServerTest.stopsReadingPreflightsAndExpectationsWhoseResponsesAreUnread`.

# SIGTERM cuts a snapshot short with status 200

- **Found by:** an independent test of the cluster (a model).
- **Cause:** A long body ended with its connection, so a truncated one looked complete to an HTTP client.
- **Fix:** It is chunked, except in HTTP/1.0, so the client reports a failed transfer.
- **Test:** `HttpServerTest.sendsTheLastChunkOnlyForACompleteJsonStream`.

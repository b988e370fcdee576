# An incomplete request behind a complete one got no 408

- **Found by:** an independent test of limits (a model).
- **Cause:** `RequestTimeouts` became idle after the first response, so the connection closed after 5 minutes instead.
- **Fix:** Netty's `HttpServerCodec` is final and does not show whether it holds part of a request, so `RequestDecoder` replaces it. That request's timeout starts after the last earlier response.
- **Cost:** `HttpConnection` itself omits the body of a response to HEAD, and limits the pipelined requests.
- **Test:** `HttpServerTest.refusesAnIncompleteRequestBehindACompleteOne`.

# An incomplete request behind a complete one gets no 408 (open)

- **Found by:** an independent test of limits (a model).
- **Cause:** `RequestTimeouts` becomes idle after the first response, so the connection closes after 5 minutes instead.
- **Open:** Netty's `HttpServerCodec` is final and does not show whether it holds part of a request.
- **Test:** The expected failure `HttpServerTest.refusesAnIncompleteRequestBehindACompleteOne`

# A refusal after HEAD lacked its body

- **Found by:** an independent test of the HTTP server (a model).
- **Symptom:** 40 KB of empty lines after a HEAD request got a 413 without its declared body.
- **Cause:** Empty lines did not reset the decoder's latest request.
- **Fix:** Any input after a complete request resets it.
- **Test:** `HttpServerTest.sendsTheBodyOfARefusalOfEmptyLinesAfterHead`.

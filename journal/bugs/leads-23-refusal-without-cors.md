# A page could not read a 413

- **Found by:** a review of the HTTP server (a model), by reading.
- **Symptom:** The refusal of an oversized, malformed or slow request had no CORS header, which a browser reports as a network error.
- **Cause:** Only the response to a complete request got those headers.
- **Fix:** A refusal uses the headers that were decoded before it.
- **Test:** `HttpServerTest.allowsTheOriginOfARefusedRequest`.

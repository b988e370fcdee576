# One client without a token could make `/metrics` answer 429 to all

- **Found by:** a review of the HTTP server (a model), by reading.
- **Cause:** All unread responses of public routes had one entry in the budget, even those of a scrape with a token.
- **Fix:** A scrape with a token counts against its application. Clients without one share a separate budget by address.
- **Cost:** A node can hold 64 MiB more. Clients at the scraper's own address, or at many addresses, can still block a scrape that has no token.
- **Test:** `HttpServerTest.servesOtherReadersOfAPublicRouteWhileOneAddressDoesNotRead`.
- **Expected failure:** `HttpServerTest.servesAScrapeWithoutATokenWhileAnotherClientAtItsAddressDoesNotRead`. A fix, which was not tried, would close the oldest unread response instead of refusing the newest.

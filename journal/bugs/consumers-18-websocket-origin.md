# A page of any origin could use a ticket over WebSocket

**Found by:** an independent test of consumers (a model).

**Symptom:** With no `http.cors_origins`, a page of another origin received events over WebSocket.

**Cause:** Browsers apply no CORS check to a WebSocket, and the server ignored `Origin`.

**Fix:** An upgrade with a ticket gets 403 unless its `Origin` is absent, allowed or the request's own `Host`. A browser cannot
send a token on an upgrade, so those are not checked.

**Cost:** A page that relied on the gap needs its origin in `http.cors_origins`.

**Test:** `HttpServerTest.acceptsATicketsWebSocketOnlyFromAnAllowedOrigin`.

# A revoked stream kept its subscription

**Found by:** an independent test of limits and security (a model).

**Symptom:** If its client left the socket open, a revoked token's stream held its subscription for 180 s, and its standby could
take one over.

**Cause:** Revocation only half-closed the socket, and the stream's listener learned of the end when the socket closed. A close
frame and an invalid frame took the same path.

**Fix:** `StreamConnection.abortWithStatus` notifies the listener at once. The socket still waits, so that the client can read the
reason.

**Cost:** None.

**Test:** `HttpServerTest.endsARevokedStreamWhoseClientStaysConnected` and `endsAClosingWebSocketWhoseClientStaysConnected`.

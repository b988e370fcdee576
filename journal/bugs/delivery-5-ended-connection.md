# A stream outlives its recorded connection

- **Found by:** an independent test of delivery (a model).
- **Symptom:** After a gateway's pause of 8 s, a running consumer showed `connected: false`, and a later standby superseded it.
- **Cause:** The leader ended the connection, and the gateway never compared its streams with that.
- **Fix:** The gateway closes such a stream with `unavailable`, so its consumer reconnects.
- **Test:** `StandbyTest.closesAStreamWhoseConnectionTheLeaderHasEnded`.

# A command at a limit is rejected only over WebSocket

- **Found by** an independent test of call control (a model).
- **Symptom:** 200 over HTTP, and 400 or 413 for its retry over WebSocket.
- **Cause:** `CommandSocket` applies the body's limits to the envelope.
- **Open:** no fix was attempted.
- **Expected failure:** none.

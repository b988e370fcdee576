# A command at a limit was rejected only over WebSocket

- **Found by:** an independent test of call control (a model).
- **Symptom:** 200 over HTTP, and 400 or 413 for its retry over WebSocket.
- **Cause:** `CommandSocket` applied the body's limits to the envelope.
- **Fix:** The envelope counts toward neither limit, and has its own of 64 KiB.
- **Cost:** A message of up to 256 KiB is parsed before it is refused.
- **Test:** `RequestObjectTest.appliesTheLimitsOfABodyInsideAMessage`.

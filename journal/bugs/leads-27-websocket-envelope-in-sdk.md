# The TypeScript SDK refused a valid command of 64 KiB over WebSocket

- **Found by:** an independent test of consumers and examples (a model).
- **Symptom:** `request_too_large`, although the same command succeeded over HTTP.
- **Cause:** The SDK counted the message's envelope toward the body's limit, which a node does not.
- **Fix:** It checks them separately.
- **Test:** `retries.test.ts`: "a WebSocket message's envelope does not count toward the limit of its command".

# Unread error replies exhaust direct memory

- **Found by:** an independent test of delivery (a model).
- **Symptom:** Each WebSocket stream held about 12 MiB.
- **Cause:** 256 replies may wait, and each could quote a field name of 49,000 bytes.
- **Fix:** A reply's `detail` is cut at 300 characters.
- **Test:** `ConsumerApiTest.boundsTheSizeOfAnErrorReplyThatQuotesItsInput`.

# An old instance took a subscription back (sdks-3, J30)

- **Found by:** an independent test of the SDKs and consumers (a model).
- **Symptom:** A disconnected consumer took a recreated subscription and acknowledged 551 unhandled events. Another returned after five replacements and undid a seek.
- **Cause:** A reconnect looked like a new consumer. The table remembers four superseded instances, and none after a deletion.
- **Fix:** A reconnect sends `Callswitch-Resume-Epoch`, and succeeds only for the current holder. A query parameter was rejected because gateways of 0.2.0 refuse unknown ones. A client without the header has only the earlier protection.
- **Test:** `ResumedConnectionTest` and `SubscriptionsTest`.

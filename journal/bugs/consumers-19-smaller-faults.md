# Nine smaller faults

- **Found by:** an independent test of consumers and SDKs (a model).
- **Symptom:** `blocked` stayed false for a live stream, a snapshot's `search` missed `caller` and text with a quote or backslash, a filter refused a long value above U+FFFF, and a stream ignored `?application=`.
- **Cause:** Each had its own: a check only during catch-up, an omitted field, a comparison with escaped JSON, a length in UTF-16 units, and an unread parameter.
- **Fix:** Each is corrected; another application's name gets 400. `tail --agent-ids ,` is refused (`CommandLineTest`). The fixes of signals-11 and limits-11 cover escaped attribute keys and a request after a 400. Java's `createSubscription` omits the default `partitions` and `order`, which 0.1.0 refused as unknown fields.
- **Test:** `StandbyTest`, `CallSearchTest`, `FilterLimitsTest`, `SubscriptionRequestsTest` and `ConsumerApiTest`.
- **Second fix:** `blocked` still stayed false if the events stopped right after the socket was full, because a channel is writable until 128 KiB wait behind it. The check now counts the writes of events that
  the socket has not accepted, and repeats every 250 ms until none is left. Its test is "a consumer with few events behind its full socket is blocked until it has read them" in the audit's `slow-consumers.ts`.

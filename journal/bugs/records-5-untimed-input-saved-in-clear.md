# Retried keys and speech without `occurred_at` were saved in clear

- **Found by:** an independent test of call records (a model).
- **How it showed:** After a pause of two of three switch nodes, the retry of `stop_gather` overtook those of the keys and speech of a sensitive gather. 7 of 12 calls had card digits in clear.
- **Cause:** The owner dated such a signal at its receipt, and masking trusted that time.
- **Fix:** `UntimedSignals` bounds the time of a signal's first attempt by the owner's start of service, by earlier receipts and by the client's backlog. Input that may precede the end of a masking
  is dated just before that end. The event has that time in `typed_at_micros`, or in `occurred_at` under format 2, so no reducer changes.
- **Cost:** A new key without `occurred_at` is masked and lost to the next gather if it arrives within 10 s after an outage or handoff, and a command ended masking at most 3 s before the
  owner began to serve, or since. So are the keys that follow it at intervals under 1 s. The owner keeps one record for each leg with such a signal in the last 60 s.
- **Test:** `UntimedSignalTest`
- **Rejected:** An `occurred_at` that the SDKs add would expose programs that omit it to their host's clock (cluster-1, cluster-3, J17), and would not cover other clients.
  A delay of `stop_gather` would not cover retries later than the 3.5 s that a command can wait.
- **Open:** A key that a client or gateway delays while the owner is healthy gives the owner the same bytes at the same time as a prompt key, which it must not mask.
  The expected failure `UntimedSignalTest.masksKeyWhoseDelayTheOwnerCannotObserve` shows that case. A retry beyond the bounds above is not masked either.

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).

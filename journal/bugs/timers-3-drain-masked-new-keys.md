# After a drain, a gather ignored keys without `occurred_at`

- **Found by:** an independent test of timers (a model).
- **Symptom:** A sensitive gather started after a handoff and timed out, and the next gather lost its keys. With continuous speech, that state never ended.
- **Cause:** The fix of records-5 took these keys for retries, and every signal extended a leg's backlog.
- **Fix:** After a leadership transfer, `UntimedSignals` assumes no retry for a leg whose masking began later. After an outage it still does, because the `gather` may be a retry too.
  A backlog closes 10 s after its last possible retry.
- **Cost:** A client's backlog that takes longer to send is no longer masked.
- **Test:** `UntimedSignalTest.collectsKeysAfterMaskingThatFollowsHandoff` and `closesBacklogDespiteContinuousSpeech`
- **Open:** A masking that spans the handoff, or follows an outage, still has the cost of records-5. The new owner does not know whether the previous one had an outage,
  and passing that on was not tried. `collectsKeysAfterMaskingThatSpansHandoff` is the expected failure.

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).

# A release overtook an earlier timeout of a gather

- **Found by:** an independent test of call records (a model).
- **Symptom:** After an outage, a gather that had timed out long before its leg's release reported `hangup`.
- **Cause:** A release fired no timer of a gather, and the inter-digit timer counts from a key's receipt.
- **Fix:** `Digits.finishGatherAtHangup` fires a timeout that precedes the leg's end, by the time at which the last key was typed.
- **Cost:** None.
- **Test:** `GatherDeadlineTest.firesInterDigitTimeoutOfDelayedKeyBeforeEnd` and `timesOutGatherBeforeLaterHangupOfPeer`

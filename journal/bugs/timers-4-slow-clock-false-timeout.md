# A slow clock gave a false inter-digit timeout at a release

- **Found by:** an independent test of timers (a model).
- **Symptom:** A `hangup` 0.2 s after a key whose `occurred_at` was 4 s slow reported `inter_digit_timeout`.
- **Cause:** `Digits.finishGatherAtHangup` compared a deadline on the trunk's clock with a time on the cluster's.
- **Fix:** It uses the key's own time only for a release in the past, and only with evidence of a delay: format 3 on a connected trunk, and a verified clock or an outage on `manual`.
- **Cost:** Otherwise the timeout counts from the key's receipt, as its timer does.
- **Test:** `GatherDeadlineTest.reportsNoInterDigitTimeoutFromSlowClock`

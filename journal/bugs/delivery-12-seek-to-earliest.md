# A seek to the earliest event gets 410

- **Found by:** an independent test of delivery (a model).
- **Symptom:** 4 of about 5,200 seeks got `cursor_expired` while retention advanced.
- **Cause:** The gateway read the floor before the seek was in the log.
- **Fix:** The gateway repeats a seek to either end if the floor has passed its offset.
- **Test:** `SubscriptionStreamTest.seeksToTheEarliestEventWhileRetentionAdvances`.

# `tail` repeated events after a signal

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** After SIGINT or SIGTERM, the next run printed up to a second of events again.
- **Cause:** Nothing stopped the consumer, so its last acknowledgment was not sent.
- **Fix:** A shutdown hook stops it, waits up to 15 s, and reports an unconfirmed acknowledgment.
- **Test:** `CommandLineTest.acknowledgesThePrintedEventsAfterSigterm`.

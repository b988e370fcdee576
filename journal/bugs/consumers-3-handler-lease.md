# An instance that was cut off handled its whole buffer

- **Found by:** an independent test of consumers (a model).
- **Symptom:** About 2,800 hangups were handled twice.
- **Cause:** Neither SDK timed its last confirmed keepalive.
- **Fix:** A handler starts only within 4.5 s of the sending of a confirmed request, and not during a reconnect. Cost: handlers pause during an outage of the feed, and a standby that has waited needs one more round trip.
- **Test:** `partition-ownership.test.ts` and `PartitionOwnershipTest`.

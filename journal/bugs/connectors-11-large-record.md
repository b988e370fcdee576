# A large event stopped the Kafka bridge

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** Every start ended with `RecordTooLargeException` at an event of 1.2 MB.
- **Cause:** The producer and the topic had Kafka's default limit of 1 MiB.
- **Fix:** Both allow 16 MiB. The bridge does not reconfigure an existing topic.
- **Test:** `KafkaBridgeTest.copiesAnEventAboveKafkasDefaultSizeLimit`.

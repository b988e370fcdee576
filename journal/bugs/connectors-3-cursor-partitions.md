# The Kafka bridge missed its cursor

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** With a cursor topic of 8 partitions, each kill repeated events.
- **Cause:** The key chose the partition of a write, but only partition 0 was read.
- **Fix:** The bridge takes the highest cursor of all partitions, which also finds those that 0.2.0 wrote.
- **Test:** `KafkaBridgeTest.resumesFromACursorTopicWithSeveralPartitions`.

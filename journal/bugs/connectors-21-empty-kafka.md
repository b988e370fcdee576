# The Kafka bridge left a gap in a new topic

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** An empty Kafka lacked the retained events that the old one had received.
- **Cause:** With no cursor in Kafka, the bridge started at the subscription's cursor.
- **Fix:** It seeks to the earliest event. If only one of its two topics has been written, no start is right, so it exits.
- **Test:** `KafkaBridgeTest.copiesEveryRetainedEventIntoAnEmptyKafka` and `exitsIfOnlyOneOfItsTopicsWasDeleted`.

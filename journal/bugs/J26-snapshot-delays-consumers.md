# A large snapshot delays other consumers (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** With 400,000 calls they were up to 5 s late. See [the earlier work](../decisions/feed-leader.md).
- **Evidence:** Those runs had ten times the peak's calls and events. At the peak, one run with whole snapshots had seconds with a p99 of 250-1,200 ms, but its generator was short of CPU too.
- **Cause:** Delivery never waits for a replay, and `ResponseWriterTest` shows that a response takes a bounded part of each cycle. But a query's replay runs on four threads with no pause, which are all the cores of a gateway of the recommended size.
- **Change:** The replay uses three threads, so a first snapshot should take up to a third longer.
- **Open:** Neither that time nor the delay of other consumers was measured again.
- **Test:** `LiveCallsTest.firstSnapshotLeavesACoreForDelivery` counts the busy workers.

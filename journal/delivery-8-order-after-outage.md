# History is out of order after a feed outage

- **Found by:** an independent test of delivery (a model).
- **Symptom:** Calls that started during an outage are listed up to its length out of order, also in a snapshot.
- **Cause:** The index and the page cursor order calls by the offset of their first event, and the feed takes a backlog shard by shard.
- **Fix:** Open. The index has no start time of a call, so an ordered page would have to read every call of the outage, which exceeds a page's 2 s. A fix needs a new index format and cursor.
- **Test:** `CallHistoryTest.listsTheCallsOfAFeedOutageNewestFirst`, an expected failure.

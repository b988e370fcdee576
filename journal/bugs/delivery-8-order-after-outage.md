# History is out of order after a feed outage

- **Found by:** an independent test of delivery (a model).
- **Symptom:** Calls that started during an outage are listed up to its length out of order, also in a snapshot.
- **Cause:** The index and the page cursor order calls by the offset of their first event, and the feed takes a backlog shard by shard.
- **Fix:** The index stores each call's start time, and a cursor has that time and the offset. Each run repeats the time, so that a call keeps its position when its first event expires between two pages. Until format 3 is active, and after a cursor of 0.2.0, pages keep the order of offsets, so they continue on a gateway of either release. A snapshot sorts by the start time too.
- **Cost:** 16 bytes for each call in each run that has one of its events. Each gateway rebuilds its index once, and answers searches with 503 meanwhile. A page can exceed its 2 s, until the search can lower the cursor.
- **Test:** `CallHistoryTest.listsTheCallsOfAFeedOutageNewestFirst`, `repeatsNoCallWhoseStartExpiresBetweenPages` and `CandidateScanTest`. `verifySearch` and the simulation's `GatewayQueries` expected the order of offsets, and now expect that of start times.

# History searches exhausted the heap

- **Found by:** an independent test of limits (a model).
- **Symptom:** Four searches of a call with 1,056 events of 1 MB stopped a gateway.
- **Cause:** A search held up to 1,056 events, whatever their size.
- **Fix:** It starts no read above 4 MiB, and after reaching that limit it reads one range at a time. `history_search_buffer_bytes` shows what searches hold.
- **Test:** `CallHistoryTest.boundsTheBytesOfEventsThatASearchHolds`, which measured 18 MB without the limit.

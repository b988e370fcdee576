# One full disk made the whole cluster refuse new calls

- **Found by** an independent test of storage (a model).
- **Symptom:** after a feed outage during which one switch node's disk filled, every new call got 429, although the feed had all events.
- **Cause:** a follower learns the published index only from entries, and takes none on a full disk. It kept sending the refusal of its old backlog to every owner.
- **Fix:** a replica that takes no entries, because its disk is full or stalled, sends no budget status. That covers the memory budgets too.
- **Cost:** owners ignore the budgets of such a node until it has caught up, as they do for a crashed one.
- **Second cause:** the node kept leading its own shards, which refused 33 of 100 new calls. It now hands them off; see [storage-5](storage-5-owner-ignores-disk-reserve.md).
- **Test:** `QuotaTest.ignoresStaleBacklogOfFollowerWithExhaustedDisk`.

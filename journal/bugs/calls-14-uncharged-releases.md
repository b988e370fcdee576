# Unacknowledged releases were outside the memory budget

- **Found by** independent tests of call control and of limits (models), as calls-14 and limits-2.
- **Symptom:** legs that hung up on a disconnected trunk filled every replica's heap, again after each restart.
- **Cause:** `PendingReleases` charged nothing, and a new owner decoded all of its shard's releases into one list.
- **Fix:** a release is charged to its call's application at twice its size plus 128 bytes, and releases are decoded one at a time.
  No format changes: a restored snapshot takes the application from the stored call.
- **Cost:** during a long outage of a trunk, releases count toward the 429 for new calls.
- **Test:** `HeapTest.refusesApplicationWhoseUnacknowledgedReleasesFillMemory`.

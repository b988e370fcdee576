# A stored offset expires before its cursor

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** Billing cannot start after an outage longer than retention.
- **Cause:** Heartbeats move the cursor past the stored offset, and retention waits only for the cursor.
- **Fix:** In format 3, an acknowledgment carries the number of events through its offset that the stream found not to match. Each partition adds these up until a match, a seek or an acknowledgment without that number, and a connect accepts any offset in that range. A stream that starts above the cursor scans the events between them in the background. A margin of retention below cursors was considered, but covers only short distances.
- **Cost:** An acknowledgment that arrives on another thread than its stream visits that thread first. A gateway runs 64 background scans at once, and then two a second, of up to 200,000 events each.
- **Test:** `ResumedConnectionTest.acceptsAStoredOffsetBelowTheFloorIfNoMatchingEventHasExpired` and the tests after it.
- **Second fix:** The count restarted after an acknowledgment at a gateway without the stream, and after a reconnect beyond those limits. Counting there would scan the feed again for each consumer,
  and a report from the stream's gateway would be one more operation of the feed for each stream. So heartbeats carry the count, and the SDKs join the ranges of their connections and repeat it.
  A consumer can only mislead itself with it. `acceptsAStoredOffsetAfterAnAcknowledgmentAtAGatewayWithoutTheStream` now sends the count; without it, such an acknowledgment still restarts it.

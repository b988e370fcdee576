# A gather finished after the end of its call

- **Found by:** an independent audit of call results (a model).
- **How it showed:** After an outage, a gather reported a timeout, or a key from 3 s after the end of its bill.
- **Cause:** Overdue gathers expired before overdue releases, and only a hangup signal fired earlier releases.
- **Fix:** A gather does not time out after `max_duration_ms`, and a later key first ends the call.
- **Second fix:** The same happened after a ring timeout or a peer's delayed hangup. Ring timers now fire before a later timeout or key, which also wait for the earlier signals of reachable parties.
  A release first fires an earlier timeout. A trunk's key that follows the release is rejected, and no longer confirmed without an event.
- **Cost:** A gather of a dialed or bridged leg finishes up to 3.5 s later when another party's trunk has just become silent.
- **Limit:** A key that has no cluster time does not wait if it has no `occurred_at` or its leg was ever masked. Its successors would be retried after `stop_gather`, and could be saved in clear.
  Such a key is saved and counts, even if a release that is applied later precedes it.
- **Test:** `GatherDeadlineTest` and `BillingScenariosTest.ordersGatherAfterDelayedSignalOfPeer`. The reference model fired all gathers before all ring timers, and now uses their deadlines.
  The limit has the expected failure `finishesSensitiveGatherByEarlierRingTimeout`.

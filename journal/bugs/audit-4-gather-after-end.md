# A gather finished after the end of its call

- **Found by:** an independent audit of call results (a model).
- **How it showed:** After an outage, a gather reported a timeout, or a key from 3 s after the end of its bill.
- **Cause:** Overdue gathers expired before overdue releases, and only a hangup signal fired earlier releases.
- **Fix:** A gather does not time out after `max_duration_ms`, and a later key first ends the call.
- **Second fix:** The same happened after a ring timeout or a peer's delayed hangup. Ring timers now fire before a later timeout or key, and a timeout waits for the earlier signals of reachable parties.
  A release first fires an earlier timeout. A trunk's key that follows the release is rejected, and no longer confirmed without an event.
- **Cost:** A gather of a dialed or bridged leg times out up to 3.5 s later when another party's trunk has just become silent.
- **Failed attempt:** Keys that waited for peers lost the digits behind them (timers-1, timers-2).
- **Limit:** A key is saved and counts, even if a peer's undelivered hangup precedes it. So it does after an overdue ring timer that still waits for a trunk,
  or if it has no cluster time and either has no `occurred_at` or its leg was ever masked. A timeout overtakes a peer's hangup that is over 3.5 s late.
- **Test:** `GatherDeadlineTest` and `BillingScenariosTest.ordersGatherAfterDelayedSignalOfPeer`. The reference model fired all gathers before all ring timers, and now uses their deadlines.
  The limit has the expected failures `finishesSensitiveGatherByEarlierRingTimeout` and `ignoresKeyAfterDelayedHangupOfPeer`.

Since [signal-order](../decisions/signal-order.md), what remains is a limit that [the guarantees](../../docs/applications/guarantees.md#8-each-signal-once-one-hangup-a-leg) state.

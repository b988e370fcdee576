# A gather finished after the end of its call

- **Found by:** an independent audit of call results (a model).
- **How it showed:** After an outage, a gather reported a timeout, or a key from 3 s after the end of its bill.
- **Cause:** Overdue gathers expired before overdue releases, and only a hangup signal fired earlier releases.
- **Fix:** A gather does not time out after `max_duration_ms`, and a later key first ends the call.
- **Open:** A gather is not ordered in this way with a ring timeout or a peer's delayed hangup. No fix was tried for those.
- **Test:** `GatherDeadlineTest`, with the expected failure `finishesGatherByEarlierHangupOfPeer`

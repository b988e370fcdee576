# Each entry in flight held a copy of its call

- **Found by** an independent test of call control (a model).
- **Symptom:** 8,000 `mute` and `unmute` commands to a call of 650 KB killed two switch nodes.
- **Cause:** a proposal keeps the call's new state, while the log's limit counts only the patch.
- **Fix:** `InFlightBudget` counts those states. A read that waits for its leadership confirmation holds a copy too, and is counted as well.
  Keeping only the newest state was rejected, because it leaves the directives of calls-1 and the copying of a whole burst in one cycle.
- **Cost:** as in calls-1.
- **Test:** `HeapTest.boundsStateCopiesOfBurstToLargeCall`.

# A burst of small commands exhausted the heap with directives

- **Found by** an independent test of call control (a model).
- **Symptom:** 6,000 recording commands to one call with 16 legs and a long playback killed two owners in turn.
- **Cause:** each command encoded 1 MiB of directives. Its proposal held them until it was applied, and its batch until the trunk's
  acknowledgment. Only the entry's own bytes limited the proposals.
- **Fix:** `InFlightBudget` pauses a shard's tasks at 2 MiB of retained states and directives. A directive over 512 bytes is not kept for
  its acknowledgment; a resend encodes it again.
- **Cost:** such a call gets two or three commands for each commit, and the other calls of its shard queue behind them.
- **Test:** `HeapTest.boundsDirectivesOfBurstToCallWithLongPlayback`.

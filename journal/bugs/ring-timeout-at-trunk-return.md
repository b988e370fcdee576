# A ring timeout was an estimate just as its trunk returned

- **Found by:** 40 seeds of `DelayedCallsTest`, of which 6 failed.
- **Cause:** The returning trunk's signal reached the owner through another node, and confirmed the ring deadline of its leg. The owner still counted
  the trunk as unreachable, so the timer did not wait for the other parties on that trunk.
- **Fix:** A party on the trunk that has confirmed the deadline counts as reachable (`CallTimers.mayReport`).
- **Test:** `DelayedCallsTest`, seeds 6 and 9

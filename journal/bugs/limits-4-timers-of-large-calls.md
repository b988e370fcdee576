# The timers of large calls blocked each owner in turn

- **Found by:** an independent test of limits (a model).
- **How it showed:** 30 calls with 250 legs and 1,024 playbacks had one deadline. Other calls failed for over a minute.
- **Cause:** `CallTimers.fireDueTimers` ended all due calls in one task, so the owner was deposed before it committed. The budget of [calls-17](calls-17-state-copies-in-flight.md) counted only the small state of an ended call.
- **Fix:** That budget also counts the state that each event copies. The end of a large call therefore commits before the next is computed, whether a timer, a command or a lost trunk causes it.
- **Second cause:** The script still failed after that. After a stall, timers wait 3 s for the `manual` trunk. The owner computed and discarded the end of every due call meanwhile, which was the next stall.
  It now checks for that wait first. Only the script shows this, because computation takes no simulated time. An end that waits for a connected trunk is still computed at each attempt.
- **Third cause:** With both fixes, on 8 cores at a load average near 55, no other command failed, but 13 of the 30 calls were still live after 60 s. At 16 to 39, all ended.
  An end that stalls its owner for 0.4 s restarted the wait, although the signals from before the deadline had already had their 3 s. The owner now remembers through which time that holds.
  In the simulation, six such ends took 17.5 s before, and take under 7.5 s now.
- **Cost:** A shard ends about one such call a tick.
- **Open:** That time is not replicated. If each end stalls its owner long enough to depose it, each new owner waits again.
- **Test:** `InFlightBudgetTest` for the first cause, and `LargeCallTimersTest` for the third and the open one.

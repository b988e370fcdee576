# Reading the recovery plan stalled calls

**Found by:** an independent test of recoveries (a model).

**Symptom:** With 3 million unpublished events, each `recover` stalled commands for 1.4-3.6 s and caused elections.

**Cause:** Each query opened every log on the core thread, and opening one visited every entry to find the configurations.

**Fix:** The store lists the indexes of its configuration entries, so the work no longer depends on the log's length.

**Test:** `RaftLogTest.opensWithoutVisitingEachEntry`.

The remaining delay, while the recovered feed takes the backlog, followed the machine's load. With six nodes on 8 shared cores, the reproduction's longest
command took 0.42 s at a load average of 27, and 1.42 s at one of about 55; its limit is 0.5 s. In the first of these runs, each switch node's core thread ran for
under 1 s of 9 s, and waited 5 s for a core. Neither run had an election or a failed command. A third took 0.79 s at about 45. No run was made on an idle machine.
`RecoveryTest.delaysNoCommandWhileARecoveredFeedTakesTheBacklog` shows in simulated time that no step of the recovery makes a command wait.

# Reading the recovery plan stalled calls

**Found by:** an independent test of recoveries (a model).

**Symptom:** With 3 million unpublished events, each `recover` stalled commands for 1.4-3.6 s and caused elections.

**Cause:** Each query opened every log on the core thread, and opening one visited every entry to find the configurations.

**Fix:** The store lists the indexes of its configuration entries, so the work no longer depends on the log's length.

**Test:** `RaftLogTest.opensWithoutVisitingEachEntry`.

In the reproduction, commands took at most 0.17 s during three reads of the plan, and there was no election. During the recovery itself one took
0.74 s on a shared machine, which is above the reproduction's limit of 0.5 s; its cause was not examined.

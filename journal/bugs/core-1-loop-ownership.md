# A node stopped reading from its peers after a slow sync

**Found by:** an independent test of the core (a model).

**Symptom:** After a sync of over 10 ms and a preemption of the core thread, the node handled no more input, and neither recovered
nor exited.

**Cause:** The standby ran the event loop during the sync. If it returned the permit before the core thread asked for it, that
thread assumed that it still owned the loop, so Netty resubmitted every event as a task for ever.

**Fix:** `InlineWorker` takes the ownership after every inline task.

**Cost:** One volatile write for each task.

**Test:** `InlineWorkerTest.ownsTheLoopAgainIfTheStandbyReturnedThePermitFirst`.

# Each hangup of a ringing leg waited for a tick

- **Found by:** an independent test of calls (a model).
- **Symptom:** 20 `hangup` commands to the ringing legs of one call took 1.8 s with no fault.
- **Cause:** Each needs a report that is newer than the command. A queued command counted from when it left the queue, and a call asked for one report a tick.
- **Fix:** A command counts from its arrival, and one that is newer than the last request asks again at once. A confirmed command also restarts the call's 3.5 s timeout, which a series of short waits could use up.
- **Test:** `BillingScenariosTest.cancelsRingingLegsWithoutWaitingForTicks`

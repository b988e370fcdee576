# A drained sequencer was not safe to stop beside one with a low disk

- **Found by:** an independent test of disk faults (a model).
- **Symptom:** `drain` succeeded, and the stop then halted the delivery of all events.
- **Cause:** The feed needs a majority of voters with disk space, but the drain counted a voter below its reserve as available.
- **Fix:** Nodes report a low disk, and the drain waits if the stop would end that majority.
- **Test:** `LowDiskTest.sequencerIsNotSafeToStopWhileAnotherIsBelowItsReserve`

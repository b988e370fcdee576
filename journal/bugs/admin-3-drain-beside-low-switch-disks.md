# A drain left only switch nodes with low disks

- **Found by:** an independent test of administration (a model).
- **Symptom:** `drain` reported the node as safe to stop, and every new call then got 429.
- **Cause:** The drain counted switch nodes below their reserve as able to serve.
- **Fix:** Switch nodes report a low disk. A drain of the last one with space is refused, and its removal waits.
- **Test:** `LowDiskTest.refusesToDrainTheOnlySwitchNodeWithDiskSpace`

# A connection reset during a move for balance repeats events

- **Found by:** an independent test of applications (a model).
- **Symptom:** Two live instances handled the same 7 to 13 of 20 events.
- **Cause:** Once a release was requested, the gateway took any close for its completion.
- **Fix:** A holder with unacknowledged events gets the usual 2 s to reconnect or acknowledge. The partition moves at once when the holder connects as a standby, which is the last step of a release.
- **Cost:** If the holder stops or crashes during its release, the move takes 2 s.
- **Test:** `StandbyTest.movesAClaimedPartitionWithUnacknowledgedEventsOnlyOnceItsHolderIsAStandby`.

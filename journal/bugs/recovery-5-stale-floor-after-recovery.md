# A gateway that ran through a recovery reported new events as expired

**Found by:** an independent test of recoveries (a model).

**Symptom:** A new subscription got "Offset 3600 is below the retention floor 7500" from a gateway that was paused while the feed restarted
empty.

**Cause:** The event store only ever raised its floor, also when its log was dropped.

**Fix:** Dropping the log resets the floor, as a restart does.

**Test:** `RecoveryTest.servesNewEventsFromAGatewayThatRanThroughARecoveryOfAnEmptyFeed`.

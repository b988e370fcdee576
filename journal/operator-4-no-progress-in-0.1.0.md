# The upgrade from 0.1.0 bills live calls as 0 s

- **Found by** an independent test of upgrades (a model).
- **Symptom:** `trunk_lost` bills end at the leg's last signal.
- **Cause:** 0.1.0 stored no progress of trunks, and no time of its stop.
- **Open:** no fix was attempted.
- **Expected failure:** `ShardKnownIssuesTest.estimatesLostLegWithoutStoredProgress`, with a trunk that reports no progress instead of an upgrade.

# The upgrade from 0.1.0 bills live calls as 0 s

- **Found by** an independent test of upgrades (a model).
- **Symptom:** `trunk_lost` bills end at the leg's last signal.
- **Cause:** 0.1.0 stored no progress of trunks, and no time of its stop.
- **Fix:** the first owner after the upgrade stores the time of the shard's last entry as the progress of each trunk. `ShardKnownIssuesTest.estimatesProgressOnlyForStateOfFirstRelease` tests that estimate.
- **Cost:** if a trunk was unreachable before the stop, such an estimate can be too long by up to the trunk timeout.
- **Open:** an idle shard of 0.1.0 wrote no entry, so its estimates still end at its last action. Its data is the same for any later stop.
- **Expected failure:** `ShardKnownIssuesTest.estimatesLostLegWithoutStoredProgress`, with a trunk that reports no progress instead of an upgrade.

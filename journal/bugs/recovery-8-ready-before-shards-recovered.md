# A restored cluster was ready before its shards served

**Found by:** an independent test of recoveries (a model).

**Symptom:** 18 of 200 new calls, sent after every `/readyz` had succeeded, got a final 410.

**Cause:** A shard refuses each unknown UUIDv7 from before the end of its recovery, and readiness did not wait for that.

**Fix:** `/readyz` waits until each of the node's shards has finished its recovery. `/servingz` does not, because the node's other shards
serve. An earlier cutoff was rejected: a shard does not know when the lost replicas last served.

**Test:** `BackupTest.isReadyAfterARestoreOnlyOnceItsShardsHaveRecovered`.

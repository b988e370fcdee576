# A switch node below its disk reserve kept its shards until it exited

**Found by:** an independent test of storage (a model).

**Symptom:** With 48 MiB free, a node confirmed 1,598 new calls, filled its disk and exited.

**Cause:** Only followers checked the disk.

**Fix:** A switch node below its reserve announces itself as degraded, which moves its leaderships. A shard that no other voter can take
refuses new calls, and below half of the reserve all commands but hangups.

**Cost:** If every voter of a shard is below its reserve, new calls get 429 before the disks are full.

**Test:** `LowDiskTest`.

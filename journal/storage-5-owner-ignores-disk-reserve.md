# A switch node below its disk reserve keeps its shards until it exits

- **Found by** an independent test (a model).
- **Cause:** Only followers check the disk. The next attempt is to report such a node as degraded, which moves its leaderships.
- **Open:** no fix was attempted.
- **Expected failure:** `LowDiskTest`.

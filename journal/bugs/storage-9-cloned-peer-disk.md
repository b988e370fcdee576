# A copy of a peer's disk stopped shards

**Found by:** an independent test of storage (a model).

**Symptom:** With a copy of `switch-2`'s directory on `switch-3`, half or all new calls failed, while `status` showed no offline shard.

**Cause:** The leader added the clone as a learner with the voter's storage id, and then treated that voter as a learner.

**Fix:** A node refuses a directory that names another owner, or whose storage id its groups list under another node. See
[storage-2](storage-2-foreign-data-directory.md).

**Test:** `DirectoryOwnerTest.refusesDirectoryOfAnotherNode`.

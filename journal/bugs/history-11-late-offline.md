# An isolated owner reported its calls offline late

- **Found by:** an independent test under faults (a model).
- **Symptom:** With six switch nodes it took 1.3 s instead of 0.8 s.
- **Cause:** `RequestRouter` waited until the node was offline, which needs the slower heartbeats of nodes outside its replica set.
- **Fix:** It also answers at once when the shard's local replica reaches neither a leader nor a majority of its voters.
- **Test:** `PartialPartitionTest.isolatedOwnerAmongSixSwitchNodesReportsOfflineInTime`

# An isolated owner reports its calls offline late (open)

- **Found by:** an independent test under faults (a model).
- **Symptom:** With six switch nodes it took 1.3 s instead of 0.8 s.
- **Cause:** `RequestRouter` waits until the node is offline, which needs the slower heartbeats of nodes outside its replica set.
- **Open:** No fix was tried, and no test shows it.

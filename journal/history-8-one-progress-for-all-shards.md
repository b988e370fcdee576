# One offline shard shortens the estimates of all shards

- **Found by** an independent test of the call history (a model).
- **Symptom:** estimated bills of healthy shards were short by the length of an unrelated outage.
- **Cause:** progress is one age for the whole trunk.
- **Open:** an age for each shard is unsafe, because a trunk has an old shard for a leg that has just moved. No code was tried.
- **Expected failure:** `BillingScenariosTest.estimatesLostLegWhileSignalOfAnotherCallStaysUnconfirmed`.

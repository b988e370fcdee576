# One offline shard shortens the estimates of all shards

- **Found by** an independent test of the call history (a model).
- **Symptom:** estimated bills of healthy shards were short by the length of an unrelated outage.
- **Cause:** progress is one age for the whole trunk.
- **Fix:** a report lists the legs with delayed signals, and has a second age for all others (`PartialProgress`). An age for each shard would be unsafe, because a trunk has an old shard for a leg that has just moved.
- **Cost:** up to 32 KiB a report during an outage. Beyond 8,192 such legs, or on a node that starts after the trunk's death, the single age applies.
- **Test:** `BillingScenariosTest.estimatesLostLegWhileSignalOfAnotherCallStaysUnconfirmed`.

# A successor ran a retried command a second time

- **Found by** an independent test of call control (a model) as calls-6, and a review of the journal as J7.
- **Symptom:** 41 of 120 resent commands ran again after a bridge and a split. So did any command older than the lineage's latest 160, unless its id was a UUIDv7.
- **Cause:** [bounded inheritance](../decisions/bounded-inheritance.md) left no trace of a dropped id of another format. The order of two sources within one second is unknown, so only 80 of each were certain, not 128.
- **Fix:** in format 3, `AncestorIds` passes on an 8-byte hash of each such command with its call's id, until that call expires. A match is forwarded to that call,
  which returns the original response. Past 128 KiB the lineage records an overflow, and answers 410 instead of running an id that it cannot check.
- **Rejected:** asking all ancestors about every new id, because one offline shard would stop a lineage's commands and conference churn has 54,000 ancestors;
  and hashes for UUIDv7 too, because their times already prevent a second run, and the joins of that churn would copy 128 KiB each.
- **Cost:** a join scans its sources' own outcomes once. After an overflow, new commands other than `hangup` need a UUIDv7 for up to 15 minutes.
- **Open:** a dropped UUIDv7 gets 410 from a successor, and its first outcome only from the id that it first addressed. A creation whose id is no UUIDv7 runs again after its 24 hours, or if a recovery lost it.
- **Test:** `AncestorIdTest`.

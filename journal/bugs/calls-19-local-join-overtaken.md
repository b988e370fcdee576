# A pipelined command overtook a join within one shard

- **Found by** an independent test of call control (a model).
- **Symptom:** `unhold` ran before the `attended_transfer` that was sent before it.
- **Cause:** the join waited under the other source's id, where it held back no command of the addressed call.
- **Fix:** a join always waits under the addressed call's id.
- **Test:** `BillingScenariosTest.keepsCommandBehindLocalJoinThatWaitsForOtherSource`.

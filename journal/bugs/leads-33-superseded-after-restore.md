# A consumer gets `consumer_superseded` after a restore (open)

- **Found by:** an independent test of applications (a model), by reading.
- **Symptom:** If the backup preceded the subscription's first connection, a running consumer whose offset is not lost gets `consumer_superseded`, although nothing took its subscription. It must be restarted.
- **Cause:** The restored subscription has consumer epoch 0, as one that was deleted and created again has.
- **Fix:** None was tried. The replicated state would have to record the epoch counter at each creation. Admitting every resume at epoch 0 would bring back sdks-3, which loses events.
- **Test:** `BackupTest.resumesAConsumerWhoseFirstConnectionFollowedTheBackup`, an expected failure.

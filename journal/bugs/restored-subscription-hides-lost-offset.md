# A shared consumer restarts silently after a restore

- **Found by:** an independent test of the SDKs (a model), by reading.
- **Symptom:** If the backup preceded the subscription's first connection, a resume at a lost offset got `consumer_superseded` instead of 410, and a shared consumer restarted at the cursor.
- **Cause:** Epoch 0 was taken for a subscription that had been deleted and created again.
- **Fix:** At epoch 0, a lost offset is reported first.
- **Test:** `ResumedConnectionTest.reportsALostOffsetIfTheRestoredSubscriptionHadNoConnection`.

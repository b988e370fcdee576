# A full replica that had deleted past the committed floor did not serve again

- **Found by:** a review of the code and an independent test of disk faults (models).
- **Symptom:** With space again, it could not read events that the cluster retained. If it restarted while full, it stayed unavailable after they had expired.
- **Cause:** Its own floor never fell. After a restart it detached all segments to copy the oldest, and a detached segment is never deleted.
- **Fix:** A replica with space takes the leader's floor again, and a full one detaches nothing.
- **Test:** `FullDiskTest.replicaThatDeletedPastTheCommittedFloorServesAgain`

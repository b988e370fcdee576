# A standby starts 5 s after a clean stop

- **Found by:** an independent test of applications (a model).
- **Symptom:** 4 of 160 takeovers took 5.1 s instead of 2 s.
- **Cause:** The stream's gateway applied the last acknowledgment only after the close, and took it for one of a running consumer.
- **Fix:** The gateway reads the partition linearizably at the close, and counts only later acknowledgments.
- **Cost:** One feed operation for each balanced stream that closes with unacknowledged events.
- **Test:** `StandbyTest.takesThePartitionOfAStoppedInstanceWhoseLastAcknowledgmentTheGatewayHadNotApplied`.

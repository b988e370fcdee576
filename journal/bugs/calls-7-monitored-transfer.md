# A transfer of a monitored call ignored the release rules

- **Found by:** an independent test of call control (a model).
- **How it showed:** `keep_on_failure` had no effect, and a transfer of a call with only a monitor left the target alone.
- **Cause:** A monitor made the call a conference, and counted as a leg to transfer.
- **Fix:** The state marks a call that is a conference only through its supervisors. An attended transfer needs a party on both sides.
- **Cost:** The mark needs format 3.
- **Test:** `ReleasesTest.keepsMonitoredCustomerAfterFailedTransferAndDepartureOfMonitor` and `rejectsTransferOfCallThatKeepsOnlyMonitor`

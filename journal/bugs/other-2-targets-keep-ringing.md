# Agents kept ringing after a transferred customer hung up

- **Found by:** an independent test of releases (a model).
- **How it showed:** A transfer's target and a second dialed agent both rang on.
- **Cause:** The target counted as a caller, because `dial` had not created it.
- **Fix:** In a bridged or transferred call with no customer left, all parties follow the rule for dialed ones.
- **Cost:** None.
- **Test:** `ReleasesTest.releasesAgentsAfterTransferredCustomer`

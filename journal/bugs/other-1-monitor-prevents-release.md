# A monitor kept the last party connected

- **Found by:** an independent test of releases (a model).
- **How it showed:** After one party of a monitored bridge hung up, the other stayed connected and billed.
- **Cause:** Every join whose target was a conference dropped the release policy.
- **Fix:** A join that adds no party keeps the policy, and the departure of a leg that is no party releases no party.
- **Cost:** None.
- **Test:** `ReleasesTest.releasesBridgedPartyDespiteSupervisor`

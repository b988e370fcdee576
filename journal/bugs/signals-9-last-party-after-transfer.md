# The last party after a blind transfer was not released

- **Found by:** an independent test of signals and trunks (a model).
- **How it showed:** A customer who was transferred to a queue stayed connected after the agent hung up, against the release table.
- **Cause:** Only a transfer with `to` set a release policy, and only for the leg that moved.
- **Fix:** Both successors get a policy. A party that waits in a queue is never released by another.
- **Cost:** An application that routes such a customer on needs `keep_alone`.
- **Test:** `ReleasesTest.releasesCustomerWhoWasTransferredToQueueUnlessWaiting` and `releasesLastPartyThatTransferLeavesBehind`

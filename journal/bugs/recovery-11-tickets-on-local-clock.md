# Tickets followed one gateway's clock

- **Found by:** an independent test of recoveries (a model).
- **Symptom:** A gateway with a wrong clock accepted expired tickets and refused new ones.
- **Cause:** Both the issue and the check read the local clock.
- **Fix:** Both read the cluster's time.
- **Test:** `HttpServerTest.issuesATicketByTheClockThatChecksIt`

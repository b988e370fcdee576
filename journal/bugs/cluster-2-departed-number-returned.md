# A departed customer's number reached later customers

- **Found by:** an independent test of the cluster (a model).
- **How it showed:** A third party outlived the inbound customer, and a later `dial` presented that customer's number. A transfer of the agent and a dial of another agent kept it too, a monitor's extension replaced it, and history missed the new addresses.
- **Cause:** The call copied the `from` of the third party's leg, which was the customer's number. The other paths did not check for a departed customer.
- **Fix:** With an outbound customer, the call's `from` becomes the number that was called. Transfers and dials of agents check for the departure, a monitor changes no address, and `leg.created` has the call context, which history applies.
- **Cost:** A larger `leg.created` after a departure.
- **Test:** `CustomersTest.presentsCompanyNumberAfterThirdPartyHasOutlivedCustomer` and the four after it, and `CallSummaryTest`

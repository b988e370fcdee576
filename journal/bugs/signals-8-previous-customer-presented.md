# A dial presented the previous customer's number

- **Found by:** an independent test of signals and trunks (a model).
- **How it showed:** A `keep_alone` agent dialed a second customer, who saw the number of the first.
- **Cause:** The call's `from` outlived the inbound customer whom it named.
- **Fix:** The state marks such a `from`. Once no leg has that number, a dial presents the number that was called, and the next customer replaces the call's addresses.
- **Cost:** 3 bytes for each inbound call. Needs format 3.
- **Test:** `CustomersTest.presentsCompanyNumberAfterInboundCustomerHasLeft` and `dropsPreviousCustomerInBridgeToOutboundCustomer`

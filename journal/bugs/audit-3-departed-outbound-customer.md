# A departed outbound customer's number was shown for the next party

- **Found by:** an independent test of calls (a model).
- **Symptom:** It stayed the `caller` after a transfer of the agent to another customer, and was the `from` of a dialed colleague.
- **Cause:** Both checks covered only inbound customers.
- **Fix:** They also use `Customers.hasCallerDeparted`.
- **Test:** `CustomersTest.dropsDepartedOutboundCustomerInBlindTransferOfAgent` and `presentsCompanyNumberToAgentAfterOutboundCustomerHasLeft`
- **Second fix:** After a customer who withheld the number had left an agent who dialed in, a dialed leg had no `from`, because the join erased it.
  Such a join now takes the addresses of the customer's call, so the called number is presented (`presentsCalledNumberAfterAnonymousCustomerHasLeft`).

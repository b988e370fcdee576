# A transferred agent's call kept the previous customer's number

- **Found by:** an independent test of call records (a model).
- **How it showed:** After a `blind_transfer` of an agent from a connected customer to a second one, the first was the new call's `caller`. If it was inbound, the second customer also saw its number.
- **Cause:** The split looked for the customer in the source call, which still had that leg.
- **Fix:** It looks in the call that the agent moves to.
- **Cost:** A colleague to whom an agent is transferred also sees the called number instead of the inbound customer's.
- **Test:** `CustomersTest.dropsConnectedInboundCustomerInBlindTransferOfAgent` and `dropsConnectedOutboundCustomerInBlindTransferOfAgent`

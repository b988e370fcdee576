# A monitor who dialed in replaced the addresses of an outbound call

- **Found by:** a review of the call model (a model).
- **Symptom:** The call's `from` became the monitor's extension, which a later `dial` presented.
- **Cause:** A join preferred the source with an inbound leg, whatever the role of that leg.
- **Fix:** A join that adds only monitors or whisperers keeps the addresses, and any other join considers only parties.
- **Cost:** None.
- **Test:** `CustomersTest.keepsAddressesOfOutboundCallAfterMonitorDialsIn` and `prefersInboundPartyToInboundMonitorInJoin`

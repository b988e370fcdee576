# An agent's outbound call showed the company as the customer

- **Found by:** an independent test of the console (a model).
- **Symptom:** `caller` and the Calls row had the company's number.
- **Cause:** `dial` set `caller` only when it added an agent, and the row showed the addresses of the call's first leg.
- **Fix:** A `dial` that adds a customer to agents sets `caller`; its event carries the value, so 0.2.0 applies it alike. The row shows the customer's leg.
- **Test:** `CustomersTest.namesCustomerWhomAgentDialsAsCaller`, and `console.test.ts`.

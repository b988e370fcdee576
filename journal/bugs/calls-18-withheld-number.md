# A withheld number showed as the previous customer's

- **Found by:** an independent test of call control (a model).
- **How it showed:** An agent's second, anonymous customer had the first one's `caller`.
- **Cause:** An empty number was treated like a call with no customer, and an absent `caller` reads as `from`.
- **Fix:** An empty number is used as it is, and the join then clears `from` too.
- **Cost:** None.
- **Test:** `CustomersTest.showsNoNumberForAnonymousCustomer`

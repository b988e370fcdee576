# History listed a transfer's remainder first

- **Found by:** an independent test of the console (a model).
- **Symptom:** The top row for a transferred customer was the first agent's call of 0 s.
- **Cause:** Both calls of a split start together and match the number, and the remainder's offset is higher.
- **Fix:** Within a page, the console lists a split's call with a customer first.
- **Test:** `console.test.ts`, "lists the customer's call before the remainder".

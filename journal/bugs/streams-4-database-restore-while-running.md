# Billing loses bills if its database is restored while it runs

- **Found by:** an independent test of streams (a model).
- **Symptom:** The table had 40 of 60 bills, with no error.
- **Cause:** A save advanced the stored offset from any lower value.
- **Fix:** A save requires the offset that the database last confirmed. Otherwise it changes nothing, and the process exits.
- **Test:** "billing exits if its database loses bills while it runs" in `database-faults.test.ts`.

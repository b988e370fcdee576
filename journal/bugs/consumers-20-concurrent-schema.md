# Billing instances that started together exited

Found by an independent test of consumers (a model). It also failed `billing.test.ts` now and then.

On an empty database, one instance exited with a duplicate key in `pg_type`. PostgreSQL's `CREATE TABLE IF NOT EXISTS` does not
see a table that a concurrent transaction is creating.

`schema.sql` now takes an advisory lock for its transaction, so instances take turns at their start. The last test of
`billing.test.ts` shows it.

# `SET default_transaction_isolation` changed the level of its own message

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** A `REPEATABLE READ` message copied a table, set the default to `read committed`, and deleted the rows. 35 of 286 were in neither table.
- **Cause:** Without `BEGIN`, `SessionVariables` derived the transaction's modes from the uncommitted defaults.
- **Fix:** It derives them from the committed ones, which cannot change during a transaction.
- **Cost:** As in PostgreSQL, such a `SET` no longer applies to the rest of its message. The changelog has the upgrade step.
- **Test:** `MessageIsolationTest`.

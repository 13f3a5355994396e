# A `TRUNCATE` after an export at a token removed rows that were written since

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** A transaction read a table with `sonmar.cut` or a hint, another session inserted a row, and the transaction truncated the table without `40001`.
- **Cause:** A query at a token was not recorded as a read, because a return to an earlier cut's rows must be able to remove the later ones.
- **Fix:** It is recorded as a read at a fresh cut. Writes between the token and the query remain the client's choice.
- **Cost:** Such a query in a block or a longer message takes a fresh cut for `admin` too, as it did for other users.
- **Test:** `TokenExportTest`.

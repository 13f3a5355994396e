# Writes in `REPEATABLE READ` read new cuts

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** `INSERT ... SELECT` and then `DELETE` of the same table deleted a row that was never copied.
- **Cause:** Only a query took the transaction's cut.
- **Fix:** Writes take and read it too. A table that is newer than the cut is empty there. Once a write has read more than its own rows, any changed row is `40001`, as in PostgreSQL.
  A transaction whose statements read only their own rows is still replayed, which loses nothing and keeps such programs working.
- **Cost:** Such a transaction holds its cut from its first write that reads, and can get `40001` where it used to commit.
- **Test:** The three `repeatableRead` tests of `WriteReevaluationTest`.

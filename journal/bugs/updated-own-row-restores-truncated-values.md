# An `UPDATE` of the transaction's own row restored truncated values

- **Found by:** an independent tester, which is a model.
- **How it showed:** A block inserted a row into an append-only table, and filled it from the stored rows by `UPDATE` or `MERGE`. Another session truncated the table, and the copied value remained.
- **Cause:** `CopyGuard` covered only a load that follows a read. This load preceded the read, and the `UPDATE` changed no stored row, so it committed as a plain append.
- **Fix:** Every write to a table that the transaction has loaded counts as a load. A reload also conflicts with a copy of any table whose definition it changes, such as by a rename.
- **Cost:** Such a transaction is not combined with others' commits.
- **Tests:** `copyIntoAnUncommittedRowConflictsWithATruncate` and `reloadFailsBesideACopyOfATableThatItRenames` of `ConcurrentMessageTest`.

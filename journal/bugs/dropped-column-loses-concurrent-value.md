# Dropping a copied column lost a concurrent write's value

- **Found by:** a developer, which is a model, from the code.
- **How it showed:** A row arrived between `UPDATE t SET new = old` and the `COMMIT` of `DROP COLUMN old`. Its value was in neither column.
- **Cause:** The guard of copied tables covered only `DROP TABLE` and `TRUNCATE`.
- **Fix:** It also covers a column whose values the transaction has used; an `UPDATE` that only keeps a column does not count. The transaction's own writes to the table must precede the lock, so the
  check compares the log's row count with theirs. A first check, before any append, makes the usual failure `40001`. Letting the owner write through its lock was rejected: writers would wait for the whole `UPDATE`.
- **Cost:** The table's log since the copy is read twice, and the commit has one more catalog change. Such a transaction cannot commit while others keep writing to the table.
- **Test:** `SchemaCommitTest.dropsACopiedColumnOnlyWithoutAConcurrentWrite`.

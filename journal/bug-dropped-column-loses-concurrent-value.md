# Dropping a copied column loses a concurrent write's value

- **Found by:** the author of the guard for copied tables, a model, from its code. A test then reproduced it.
- **State:** open. No fix has been tried.
- **Cause:** `CopiedTableGuard` covers `DROP TABLE` and `TRUNCATE`. For `DROP COLUMN` it would have to tell the transaction's own entries from those of others.
- **Test:** `OpenSqlBugTest.droppingACopiedColumnLosesNoConcurrentValue`, expected to fail.

# A retried migration erased its column

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The retry of `ADD COLUMN`, `UPDATE` with a key, `DROP COLUMN` and `RENAME` left NULL in every row.
- **Cause:** Reads were recorded with the first attempt's column IDs, and the name now denoted another column.
- **Fix:** [The retry is refused](../transaction-retries.md#destructive-retries).
- **Cost:** An interrupted migration is completed statement by statement.
- **Test:** `DestructiveRetryTest.retriedMigrationKeepsItsColumn`.

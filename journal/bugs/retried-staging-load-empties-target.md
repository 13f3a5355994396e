# A retried load of constants emptied its target

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** A message loaded `staging` with a key, rebuilt a table from it, and truncated it. Its retry left both empty.
- **Cause:** No check covered a write that reads no table.
- **Fix:** A retry is refused if a later `TRUNCATE` of its message, or a `DROP COLUMN`, changes that write's table. With `DELETE` in place of `TRUNCATE` it was [fixed later](retried-load-feeds-rebuild-without-its-rows.md).
- **Cost:** One more lookup of the key.
- **Test:** `DestructiveRetryTest.refusedRetryChangesNothing` and `retriedMigrationOfConstantsKeepsItsColumn`.

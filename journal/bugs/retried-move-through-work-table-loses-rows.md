# A retried move through a work table lost rows

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** A message copied `inbox` to a work table, copied that with a key, and removed both. Its retry removed a newer row.
- **Cause:** The guard accepted a source that had only the retry's own rows, which the copy had not read. `COMMIT` also cleared a message's reads.
- **Fix:** [The retry is refused](../transaction-retries.md#destructive-retries).
- **Cost:** Such a retry is refused even if no row has arrived.
- **Test:** `DestructiveRetryTest.refusedRetryChangesNothing`.

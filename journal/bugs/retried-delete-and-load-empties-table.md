# The retry of `DELETE` and a load left the table empty

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** The retry of `BEGIN; DELETE FROM t;`, a load with a key, and `COMMIT` succeeded.
- **Cause:** That of [retried-reload-empties-table](retried-reload-empties-table.md), with `DELETE` in place of `TRUNCATE`.
- **Fix:** [A retry skips the `DELETE`](../transaction-retries.md). Without `BEGIN`, `SET` no longer commits the earlier writes of its message. A first fix, which repeated the deleted rows, [was incomplete](second-retry-of-reload-loses-rows.md).
- **Cost:** None.
- **Test:** `TransactionRetryTest.reloadKeepsItsRows`, `IdempotencyKeyTest.retriedReloadInOneMessageKeepsItsRows`.

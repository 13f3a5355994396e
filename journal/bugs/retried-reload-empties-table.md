# The retry of TRUNCATE and a load left the table empty

A tester, which is a model, found it at cdba4a43. The retry of `BEGIN; TRUNCATE; COPY` with a key and `COMMIT` truncated again, and the shards then took its parts for duplicates.

The parts of a write whose transaction truncates its table now have identities that name that `TRUNCATE`, and fail if another one follows. The key is registered before the DDL, so
its reuse for other rows truncates nothing. Skipping the second `TRUNCATE` was rejected: it has no key, and other writes of the transaction may rely on it.

[Retries of transactions](../transaction-retries.md) covers a `DELETE` in place of the `TRUNCATE`, and one that commits by itself.

A retry after `DROP TABLE` and `CREATE TABLE` is applied to the new table. That breaks no promise: a key belongs to one table, and no table gets a row twice. Scoping keys
by name would make every reload of a new table store nothing.

`IdempotencyKeyTest.retriedReloadLeavesItsRowsOnce` and `retriedScriptWithATruncateKeepsAllItsLoads` show it.

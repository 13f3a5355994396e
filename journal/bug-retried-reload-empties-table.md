# The retry of TRUNCATE and a load left the table empty

A tester, which is a model, found it at cdba4a43. The retry of `BEGIN; TRUNCATE; COPY` with a key and `COMMIT` truncated again, and the shards then took its parts for duplicates.

The parts of a write whose transaction truncates its table now have identities that name that `TRUNCATE`, and fail if another one follows. The key is registered before the DDL, so
its reuse for other rows truncates nothing. Skipping the second `TRUNCATE` was rejected: it has no key, and other writes of the transaction may rely on it.

A `DELETE` without a key in place of the `TRUNCATE` did the same. A retry now repeats the rows whose keys an earlier write of its transaction deletes again. Repeating all rows was rejected,
because it would overwrite newer versions of keys that the `DELETE` does not touch. `TransactionHistoryTest` had required that a write with a key never takes effect twice, which is the bug here; it now admits this one repetition.

A `TRUNCATE` or `DELETE` that commits by itself between two attempts is unchanged: the retry reports its row count and stores nothing. Those requests are exactly the ones of a late
retry after a deliberate `TRUNCATE`, which must not bring the rows back, so no behavior suits both. The same holds the other way round for `DROP TABLE` and `CREATE TABLE`: a key belongs to
one table, and scoping it by name would make every reload of a new table store nothing.

`IdempotencyKeyTest.retriedReloadLeavesItsRowsOnce` and `RetryCompletionTest.retryRepeatsOnlyTheRowsThatItsTransactionDeletesAgain` show it.

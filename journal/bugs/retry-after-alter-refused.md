# After ALTER TABLE, the retry of a load was "a different write"

A tester, which is a model, found it at cdba4a43. `ADD COLUMN`, `DROP COLUMN` or a widened column changed the encoded parts, whose digest identified the load.

A load is now also identified by its raw bytes, and a retry regroups its rows into the first attempt's parts; see [idempotency-keys.md](../idempotency-keys.md). A half-written load whose rows have moved to other buckets, as after a
`real` bucket key is widened, gives 40003. A retry that names a dropped or renamed column fails with 42703 before its key is read.

`IdempotencyKeyTest.retriedLoadAfterAlterTableReportsItsRowCount` and `RetryCompletionTest` show it.

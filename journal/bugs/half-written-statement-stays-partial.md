# A half-written statement could stay partial permanently

The simulation had shown it, and the manual listed it as a limit. After `cut.retention` or `ALTER TABLE`, the retry of a half-written `UPDATE`, `DELETE` or `ON CONFLICT` gave 40003, because only an
evaluation at the first cut told which keys belong to which part. A tester, which is a model, also saw in the code that such a retry could race with its first attempt, and record "unknown" for good.

The registration now lists each part's shard, and the shards tell which parts they have, so no completion is recorded. If each shard has at most one part, a key's shard identifies its part, and the
retry evaluates the statement at a fresh cut for the missing shards. `INSERT ... SELECT` is completed at its first cut after a change of its target. A retry inside `BEGIN` completes the write even if
its row count has changed, gives 40003 once, and then reports the final count.

Still open, with 40003: a statement of over 7 MiB with several parts in a shard, one with a subquery or join, one that follows another write or runs in `REPEATABLE READ`, and `INSERT ... SELECT`, once their cut has expired or the tables that they read have other columns. A subquery would
see the statement's own first half at a fresh cut. Dividing parts by key hash would lift the size limit, but reorders a bucket's rows and can exceed the entry size.

`RetryCompletionTest` shows the fix, and `ConditionalWriteTest.retryOfAnIncompleteInsertSelectIsUnknownOnceItsCutHasExpired` the remaining limit.

# The retry of a move with idempotency keys deleted rows that it never copied

A tester, which is a model, found it while checking [the new keys](../idempotency-keys.md). A `REPEATABLE READ` transaction copied rows and deleted them, each with a key. A concurrent
update made its `COMMIT` fail half way, and the retry deleted the updated row. After `ADD COLUMN` it also deleted rows that were inserted since.

The check before a commit skipped writes with a key, a retry accepted every changed row, and a completion at a fresh cut matched new rows. The check now covers those writes, so the first
`COMMIT` gives 40001. A retry no longer changes a newer row than its transaction read. Only a transaction's first write, outside `REPEATABLE READ`, is completed at a fresh cut. A move that
a fault interrupts, and whose rows then change, therefore stays at 40003: completing it would lose the change.

`IdempotencyKeyTest.moveThatAConcurrentUpdateInvalidatesWritesNothing` and `RetryCompletionTest.retryDoesNotDeleteAtAFreshCutAfterAnotherWriteOfItsTransaction` show it.

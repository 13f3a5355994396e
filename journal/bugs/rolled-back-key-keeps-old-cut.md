# An attempt that wrote nothing bound its key to its cut

A tester, which is a model, found it at cdba4a43. After `ROLLBACK`, 23502 or 40001, the rerun of a statement with its key read the old cut: it stored deleted rows, or failed forever.

The key was registered when the statement was added. It is now registered at the commit, and released if that appends nothing. [idempotency-keys.md](../idempotency-keys.md) has the design and its costs.

`RetryCompletionTest` and `IdempotencyKeyTest.attemptThatWroteNothingDoesNotBindItsCut` show it.

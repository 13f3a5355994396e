# Every retry of a load that its transaction then filtered gave 40003

A tester, which is a model, found this regression of [the new keys](../idempotency-keys.md). A load learned only at the commit that it was stored already. A later `DELETE` of its transaction had
counted the buffered rows by then, and the count never held. An `INSERT` or `COPY` into a keyed table now looks its key up when it is added, which costs one round trip. An upload has no later
statement, and does not.

`IdempotencyKeyTest.retryOfALoadThatItsTransactionFiltersCommits` shows it.

# A second retry of `DELETE` and a load commits with rows missing

- **Found by:** the tester who checked this release's change, which is a model.
- **State:** open. [The first fix](bug-retried-delete-and-load-empties-table.md) covers only a retry that completes.
- **Cause:** A retry repeats the keys that its own `DELETE` finds. Those that a failed retry has deleted are neither found nor in a missing part.
- **Also:** the check of repetitions in `TransactionHistoryTest` is too weak. It makes a repetition optional, and does not order it after its `DELETE`.
- **Test:** `OpenSqlBugTest.secondRetryOfAReloadKeepsItsRows`, expected to fail.

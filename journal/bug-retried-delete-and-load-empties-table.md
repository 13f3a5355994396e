# The retry of `DELETE` and a load left the table empty

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** The retry of `BEGIN; DELETE FROM t;`, a load with a key, and `COMMIT` succeeded.
- **Cause:** That of [retried-reload-empties-table](bug-retried-reload-empties-table.md), with `DELETE` in place of `TRUNCATE`.
- **Fix:** A retry repeats the rows whose keys its transaction deletes again.
- **Cost:** None.
- **Test:** `RetryCompletionTest.retryRepeatsOnlyTheRowsThatItsTransactionDeletesAgain`.

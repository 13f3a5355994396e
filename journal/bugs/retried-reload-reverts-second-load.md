# The retry of a reload reverted its second load

- **Found by:** a tester, which is a model.
- **How it showed:** `DELETE`, a load, another `DELETE` and a load of corrections committed twice, and left the uncorrected rows. With `UPDATE` in place of the first `DELETE`, all rows stayed reset.
- **Cause:** A retry repeated a load's rows only if their last buffered change was a delete.
- **Fix:** [No rows are repeated](../transaction-retries.md); the retry skips the statements without a key.
- **Test:** `IdempotencyKeyTest.retriedReloadKeepsItsSecondLoad`.

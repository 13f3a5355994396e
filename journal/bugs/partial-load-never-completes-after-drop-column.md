# A partial load never completed after `DROP COLUMN`

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** A transaction queried a column and dropped it. Every retry of an interrupted load with that column then gave `40003`.
- **Cause:** The [check for lost values](waiting-write-loses-dropped-column.md) took each query for a copy.
- **Fix:** The lock records whether its transaction has no write, and a retry ignores such a lock. After a real copy the retry gives `0A000`, since its values would be in neither column.
- **Cost:** `WriteLock` has a new field, which is false in earlier values.
- **Test:** `DestructiveCommitTest.retryCompletesALoadAfterAQueriedColumnIsDropped` and `retryStoresNoValueForAColumnThatWasCopiedAndDropped`.

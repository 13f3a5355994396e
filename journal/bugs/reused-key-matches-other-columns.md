# Another `INSERT` with a reused key was taken for a retry

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a column was dropped and another added, the same values for the new column were reported as a duplicate, and not stored. So was `(1, 1.0, 1.0, 1)` after `(1.0, 1, 1, 1.0)`.
- **Cause:** The digest of the rows has their values by position. That of their scales was a weighted sum over the columns.
- **Fix:** The latter starts from the columns' IDs, and chains the columns.
- **Open:** A NULL and one particular `bigint` still have the same hash, as any 64-bit digest has collisions.
- **Test:** `TransactionRetryTest.keyOfTheSameValuesInOtherColumnsIsRefused`.

# A paused reload deleted the rows of its acknowledged retry

- **Found by:** a tester, which is a model.
- **How it showed:** A gateway paused during the `COMMIT` of `DELETE` and a load with a key. The retry committed elsewhere. The first attempt then emptied the table.
- **Cause:** Its `DELETE` was evaluated again on the retry's rows, and its load was deduplicated.
- **Fix:** [After a conflict](../transaction-retries.md), a write fails with `40003` if a later write of its transaction has stored the row.
- **Test:** `TransactionRetryTest.overlappingAttemptDeletesNoRowOfTheOtherOne`.

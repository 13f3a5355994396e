# A savepoint did not protect an open result

- **Found by:** a developer, which is a model, from the code, and then reproduced with JDBC.
- **How it showed:** After an error and `ROLLBACK TO`, the next fetch of a result that was opened before the savepoint failed with `34000`. Without an error, a result that was opened after it stayed readable.
- **Cause:** An error closed every portal, and `ROLLBACK TO` none.
- **Fix:** A portal records its innermost savepoint. Both close the portals since that savepoint, and a portal that fails is closed itself. The others give `25P02` while the transaction has failed.
- **Cost:** None.
- **Test:** `CompleteResultTest.rollbackToASavepointClosesOnlyTheResultsThatWereOpenedSince` and `resultGivesNoRowInAFailedTransactionOrAfterItsOwnError`.

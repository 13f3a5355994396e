# A Debezium source skipped an insert that had waited for the deletion of its key

- **Found by:** the tester who checked this release's change, which is a model. No release has the bug.
- **How it showed:** The row was missing, with no error, if the deleting transaction was the connector's first and both committed in one millisecond.
- **Cause:** PostgreSQL logs the insert before it waits, so its LSN is lower. The first transaction has no sequence to correct that.
- **Fix:** Such positions are in doubt, so a partition's offsets decide.
- **Cost:** None.
- **Test:** `RowChangeTest.insertThatWaitedForTheConnectorsFirstTransactionIsNotOlder`.

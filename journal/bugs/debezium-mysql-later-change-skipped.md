# A Debezium source skipped a later change of a compressed MySQL transaction

- **Found by:** an independent tester, which is a model. No release has the bug.
- **How it showed:** With `binlog_transaction_compression=ON`, an update or a delete of a row that its transaction had inserted was lost without an error.
- **Cause:** All events of such a transaction have one `pos`, and `row` restarts at 0 for each statement. A lower position overrode the partition's offsets.
- **Fix:** `row` orders nothing, nor does MariaDB's `pos` of 0 or less. Only a position that the whole database shares overrides offsets: PostgreSQL's LSN, SQL Server's
  `commit_lsn`, or Oracle's `commit_scn` together with `scn`. A binlog position does not, since a failover can lower it.
- **Cost:** MySQL events that the connector sends again apply again, so a row is stale until the repetition ends. Only PostgreSQL and MySQL were run with real connectors.
- **Test:** `RowChangeTest.onlyAPositionThatProvesTheOrderOverridesOffsets` and `sendOrderDecidesAcrossPartitionsWithoutDistinctBinlogPositions`.

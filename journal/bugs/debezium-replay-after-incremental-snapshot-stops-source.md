# A Debezium source stopped when changes were sent again after an incremental snapshot

- **Found by:** a tester, which is a model, with PostgreSQL 15, Debezium 3.7 and `PartitionRouting`. It is a regression of ab6fe57a, which no release has.
- **How it showed:** Kafka Connect was killed after an incremental snapshot, before it stored its offset. The source stopped for good with an unknown order.
- **Cause:** Any change that was sent after a read counted as later than it. So a repeated update followed the read, which followed a second update, which followed the repeated one.
- **Fix:** A change precedes a read if a position in commit order shows that, and its commit time is not later. For PostgreSQL that is the previous commit in `sequence`.
  The connector's first transaction has none and an incremental read has no `lsn`, so that pair compares the change's LSN with the read's previous commit.
- **Cost:** None.
- **Test:** `DebeziumSnapshotTest.aChangeThatIsSentAgainAfterALaterReadIsSkipped`, and `RowChangeTest`.

## What remains

If the signal of a blocking snapshot is repeated, its reads have a lower position and a later time than the changes from before the crash. Across partitions, that still stops the source.
Two rules were considered and not built, since each replaces the stop with a silent wrong answer elsewhere. If the position decides, the snapshot of a database that was replaced is skipped.
If the time decides, a read replaces a later change after Connect's clock has stepped back.

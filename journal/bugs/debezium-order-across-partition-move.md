# An older Debezium change replaced a newer one in another partition

- **Found by:** a review of the project's records, and a tester; both are models.
- **How it showed:** A late change whose key schema had changed, or a step of the producer's clock, left stale and deleted rows.
- **Cause:** Changes were ordered by their records' timestamps, and earlier batches were searched only for a record outside its default partition.
- **Fix:** Events are ordered by their source position. Every batch is compared with the earlier records of each partition, back to one that precedes it in both position and timestamp; the last 8,192 are in memory. Within a partition, an older event is skipped too, unless its position is in doubt. Events without a position keep the order of their timestamps. A tie, or a position that contradicts both the database's and the producer's time, stops the source with the key.
- **Rejected:** A version for each key in the table, for the reasons in [the first design](../debezium-ordering.md).
- **What remains:** Once compaction has removed a delete event, its tombstone has only a timestamp. The source stops if the positions of its neighbors in the partition contradict that time. If they do not, a step of the clock across both that delete and a move of the key leaves the same records as a right clock and the opposite order. Only PostgreSQL's positions were run against a real connector.
- **Cost:** Each event is parsed twice.
- **Test:** `DebeziumOrderTest.positionsOrderTheChangesOfAKeyThatMoved` and `changesOfUnknownOrderStopTheSource`, `positionsThatContradictTheTimeOfATombstoneStopTheSource`, `RowChangeTest`. `aTombstoneWithoutItsEventDeletesAMovedRowAfterAClockStep` is expected to fail.

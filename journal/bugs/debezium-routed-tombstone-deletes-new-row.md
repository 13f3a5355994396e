# A tombstone deleted the row that followed it

- **Found by:** an independent tester, which is a model.
- **How it showed:** With `PartitionRouting`, a delete and an insert of each key lost 333 of 500 rows.
- **Cause:** The tombstone goes to another partition than its events, with the same timestamp. The tie went to the default partitioner's partition.
- **Fix:** A tombstone only repeats its delete event, which has a position. It loses a tie, unless compaction may have removed that event. Then the source stops.
- **Rejected:** Ignoring all tombstones loses the deletes that compaction has thinned.
- **Cost:** None further.
- **Test:** `DebeziumOrderTest.aTombstoneDoesNotDeleteTheRowThatFollowsItsDeleteEvent`.

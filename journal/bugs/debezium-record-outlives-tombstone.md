# A new source revived rows from a compacted topic that had grown

- **Found by:** a review of the project's records by a model.
- **How it showed:** The former partition of a deleted key keeps its last record after the tombstone has expired. So does a former key schema, in any partition.
- **Cause:** Compaction works on the key's bytes within one partition.
- **Fix:** The delete is gone, so no reader can apply it. But the state shows: `StaleRowCheck` stops a new source before its first row if a key's last record is such a one, is older than `delete.retention.ms`, and compaction has left a gap.
  The check runs again at the end of the first load, because a tombstone can expire before the load reaches it. The row is then already in the table, and the source stops with the error.
- **Cost:** A new source on a compacted topic reads the old records twice more, and all of them if there are suspects. A topic in that state is refused even if no row was deleted, also one with a custom partitioner.
- **Test:** `DebeziumOrderTest.aRecordThatOutlivedItsTombstoneStopsANewSource`, `aTombstoneThatExpiresDuringTheFirstLoadStopsTheSource` and `aCompactedTopicLoadsIfEveryKeyThatMovedHasALaterRecord`.

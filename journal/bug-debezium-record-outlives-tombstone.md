# A new source revived rows from a compacted topic that had grown

- **Found by:** a review of the project's records by a model.
- **How it showed:** The former partition of a deleted key keeps its last record after the tombstone has expired. So does a former key schema, in any partition.
- **Cause:** Compaction works on the key's bytes within one partition.
- **Fix:** The delete is gone, so no reader can apply it. But the state shows: `StaleRowCheck` stops a new source before its first row if a key's last record is such a one, is older than `delete.retention.ms`, and compaction has left a gap.
- **What remains:** A tombstone of such a key that expires during the first load, after the check.
- **Cost:** A new source on a compacted topic first reads the old records once, and all of them if there are suspects. A topic in that state is refused even if no row was deleted, also one with a custom partitioner.
- **Test:** `DebeziumOrderTest.aRecordThatOutlivedItsTombstoneStopsANewSource` and `aCompactedTopicLoadsIfEveryKeyThatMovedHasALaterRecord`.

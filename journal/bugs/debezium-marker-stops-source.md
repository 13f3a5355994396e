# A transaction marker stopped a Debezium source that had lost nothing

- **Found by:** a review of the project's records by a model.
- **How it showed:** A source behind by more than `delete.retention.ms` stopped at any missing offset, and consumers never see markers or aborted records.
- **Cause:** `CompactionGuard` compared the number of records with the number of offsets.
- **Fix:** If the partition has a transactional producer, the range is read again with its aborted records. A marker is then a gap of one offset, and a lost delete at least two: its event and its tombstone.
- **Rejected:** Reading control batches needs the client's internal fetch protocol.
- **What remains:** Two adjacent markers, or a producer that the broker has forgotten, still stop the source. A transactional producer's tombstone without a delete event looks like a marker.
- **Cost:** Such ranges are read twice.
- **Test:** `DebeziumOrderTest.transactionMarkersAndAbortedRecordsAreNoLostDeletes`.

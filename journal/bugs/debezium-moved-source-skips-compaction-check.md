# A Debezium source at explicit offsets ignored expired tombstones

- **Found by:** an independent tester, which is a model.
- **How it showed:** A source that was moved after a long pause kept a deleted row, with no error.
- **Cause:** The new source counted the topic as read up to its creation.
- **Fix:** For each partition with unread offsets, it takes the timestamp of the record at or before the start, or 0 if there is none.
- **Cost:** `CREATE` reads a few records of each such partition.
- **Test:** `DebeziumOrderTest.aSourceAtOldOffsetsStopsAtAnExpiredTombstone`.

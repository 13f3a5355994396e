# A stopped Debezium source resumed, and kept deleted rows

- **Found by:** an independent tester, which is a model.
- **How it showed:** A source had stopped because compaction removed unread deletes. After `delete.retention.ms` was raised, it had no error and no lag, and the deleted row stayed.
- **Cause:** The error was not stored, and each retry judged the topic by its current state. The same held for a delete of unknown order, whose error ended when the delete expired.
- **Fix:** Both are stored as the task's stop reason. An unknown order of two upserts is still retried: compaction removes one only for a later change, which settles the order.
- **Later:** [A retention that was raised before the source read on](debezium-raised-retention-hides-lost-delete.md).
- **Cost:** A source that stopped although it lost nothing must be created again at its `offsets`.
- **Test:** `DebeziumSourceTest.theSourceStopsIfCompactionMayHaveRemovedAnUnreadTombstone` and `DebeziumOrderTest.aSourceStaysStoppedAfterADeleteOfUnknownOrderExpires`.

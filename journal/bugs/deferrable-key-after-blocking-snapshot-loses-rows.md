# A snapshot's read hid a deferrable key

- **Found by:** a tester, which is a model, with real Debezium, in its check of [the report of restarted snapshots](debezium-restarted-snapshot-keeps-deleted-rows.md), which caused it.
- **How it showed:** After a blocking snapshot, `UPDATE t SET id = id + 1` on equal rows lost 9 of them with no `error`. After an incremental snapshot it had always done so.
- **Cause:** Such a read does not prove that its row existed, but it was still taken as the key's previous event, and hid the one that does.
- **Fix:** `DuplicateKeyCheck` skips those reads.
- **Test:** `DebeziumSnapshotTest.aLaterReadHidesNoDeferrableKey`.

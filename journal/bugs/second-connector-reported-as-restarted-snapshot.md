# A second connector on a topic is reported as a restarted snapshot

- **Found by:** a tester, which is a model, with real Debezium, in its check of [the report of restarted snapshots](debezium-restarted-snapshot-keeps-deleted-rows.md), which caused it.
- **How it showed:** Two connectors sent tables with disjoint keys to one topic. The rows were right, but the source kept an `error`.
- **Cause:** `SnapshotRestartCheck` stores one first event for the task, without the connector's name.
- **Open:** No fix was attempted. It needs a first event for each connector and table in the task's register. The check stays, because without it deleted rows remain silently.
- **Test:** `DebeziumSnapshotTest.theSnapshotOfASecondConnectorIsNoError` is expected to fail.

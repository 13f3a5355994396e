# A restarted initial snapshot left deleted rows, with no error

- **Found by:** a tester, which is a model, with PostgreSQL 15 and Debezium 3.7.
- **How it showed:** Kafka Connect stopped during its initial snapshot, and 100 rows that it had sent were deleted. They stayed, with no `error`.
  With `snapshot.mode=always` each restart did the same, and the source reported a `DEFERRABLE` key that the table did not have.
- **Cause:** Debezium streams from the position of the new snapshot, so the topic has no delete events. Nothing tracked snapshots, and `DuplicateKeyCheck` trusted a key's event from before the gap.
- **Fix:** A task stores the LSN, the timestamp and the connector's run ID of its first event. It keeps an `error` after a read without a previous commit that is not incremental, was sent later, and has another LSN and run ID.
  It continues, and the rows stay until the table is reloaded. `DuplicateKeyCheck` pairs no events across the start of such a snapshot.
  A random load then gave the same false report with blocking snapshots, which can read a row before the stream creates it. So only a read of an initial snapshot counts as an existing row.
- **Rejected:** Reporting only a snapshot that lacks its `last` event. That misses every table that was complete when Connect stopped in another one, a crash before the snapshot's offset is stored, and `snapshot.mode=always`.
- **Cost:** The task's register has one more field. One healthy sequence is reported, as described below.
- **Test:** `DebeziumSnapshotTest`.

## What Debezium sends

| Snapshot | `source.snapshot` | `source.sequence` | `source.lsn` |
| --- | --- | --- | --- |
| Initial, restarted, or `snapshot.mode=always` | `first`, `true`, `last` and so on | No previous commit | The snapshot's |
| Blocking | The same | The previous commit, unless the connector has streamed none | The stream's |
| Incremental | `incremental` | The previous commit | NULL |

## What remains

- A blocking snapshot before the connector's first streamed commit has the events of an initial one. The header `__debezium.context.runId` excludes it only if the connector has not restarted, and sends that header.
- Other databases have no `sequence` that distinguishes a blocking snapshot, which omits no deletes.
- A table that is empty at the second snapshot has no event of it.

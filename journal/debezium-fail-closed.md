# Debezium fails closed

## Problem

Five known issues stored NULL or kept a deleted row with no error. Three classes (`DuplicateKeyCheck`, `ColumnHistory`, `SnapshotRestartCheck`) guessed at
their causes from the events, each with false reports and blind spots, and the source continued after a finding. A rejected event also left its row stale
while `lag` was 0. Eleven expected-failure tests showed pairs of histories with identical events, so no further heuristic could help.

## Decisions

| Cause | Rule | What it removed |
| --- | --- | --- |
| Settings and table definitions that no event shows | Read them: Connect's REST API and PostgreSQL's catalog, at `CREATE` and every minute | Three known issues; `DuplicateKeyCheck` and `ColumnHistory` |
| Deletes between two initial snapshots | Load the second as a generation | `SnapshotRestartCheck`, with its two false reports |
| A tombstone or a tie ordered by a timestamp | Only positions order changes across partitions; otherwise stop | Two known issues |
| An event that cannot be applied | Stop before it, and retry | Stale rows behind `rejected_count` |

`AmbiguousNulls` and `ToastPlaceholders` stay. They are proofs, not guesses, and a topic has events from before the settings were corrected.

## Finding the keys that a snapshot lacks

| Option | Why not |
| --- | --- |
| `TRUNCATE` at the snapshot's start | The table is incomplete for the whole load, and a filtered snapshot destroys it. |
| A generation column in each row | It changes the table's schema, and Iceberg readers see it. |
| Keep the snapshot's keys, or read them from Kafka again | Memory grows with the table, and retention may have removed them. |
| A saved cut at the start | It pins files for hours, and a restore can drop it. |
| **Each bucket's highest `_offset` at the start** | Two scans, and up to 9 bytes for each bucket in the task's progress while the snapshot loads |

Every write of a key gives it a higher `_offset`, and tiering keeps it. So the rows below the stored ends are those that nothing has written since. Deleting them
is idempotent, and too early is harmless: a late read writes its row again.

## Wrong guesses

- **Every snapshot with a new position is complete.** A blocking snapshot may have a filter, and then deleting would lose valid rows. In Debezium's source, a blocking snapshot
  reuses the stream's offset, so for PostgreSQL it lacks a previous commit only within the connector's first transaction. That leaves one ambiguous case, and all repeated snapshots of other
  databases. Those stop only if they really lack a key.
- **A table's last read is marked.** The marker `first` wins over `last_in_data_collection`, so a first table with one row has no end. Ten idle seconds end it. Compaction can remove the last read too, so a streamed change also ends a snapshot.
- **Between a read and a change, the later one must win.** The stream has every change after a blocking or incremental snapshot's position, so the change is always safe. That removed the need for clocks there.
- **A table that passes the check is right.** A tester, which is a model, replaced a table, dropped a partition, and rewrote a column. None has an event, and each state passed by itself. The progress now has the
  table's identity, and each check compares it with the last. A new `relfilenode` alone would also stop a source at `VACUUM FULL`, so a column counts as rewritten only if its definition changed too.
  That still stops at a widening from `integer` to `bigint`, because the catalog does not keep `USING`. [Partitions](bugs/debezium-partition-rows-without-events.md) need further queries.

## Rejected

- An option to order by timestamps. It would keep most of the old comparison, for events that real connectors do not send.
- Stopping when Connect or the database does not answer the repeated check. A source would depend on two more services, for a setting that rarely changes.
- Applying `TRUNCATE` as an empty generation. A replayed one, and its order across partitions, need rules of their own.

## A snapshot of an emptied table

It has no event. After a reset of the connector's offsets, or a crash during another table's snapshot, the topic is identical to that of a restart, so only the database can show the loss.

Every row from before the gap is stale, and those rows have the lowest `_offset`s of their buckets. So `LostDeleteMonitor` looks up one key for each bucket. An absent key proves a loss once the slot has confirmed
an LSN from after the lookup, the topic's ends from after that are consumed, and the same version of the row is still there. The slot must be active: a new slot is at the current LSN while its snapshot is still to come.
Finding the keys scans the copy. That happens at a task's start, at a new run of the connector, and when a known key is absent, and takes at most a twentieth of the time.
It cannot stand in for the check of a `TRUNCATE`: a tester, which is a model, truncated all partitions and loaded the oldest keys again, and the known keys were all present. The check of rewritten relations finds that.

| Option | Why not |
| --- | --- |
| Debezium's notification topic | Every user would need it, and its records have no LSN to order them by. |
| Only test whether the source table is empty | It misses a table that got a row before the next check. |
| Compare row counts | It scans the source table, and each row that changes meanwhile hides a stale one. |
| Compare `xmin` with the last event's `txId` | A subtransaction or a rewrite gives an old row a higher `xmin`. |
| Stop after a timeout | It stops a source whose connector is only behind. |

While no captured table changes, the connector confirms nothing, and a lost delete looks like one on its way. The source then shows an `error` that says so, and decides at the next change.

## Checked with real processes

PostgreSQL 15, Kafka Connect 4.3 and Debezium 3.7, one run, with every row compared after each step. The table was equal each time, with no `error`.

1. `CREATE` was refused until the table had `REPLICA IDENTITY FULL`.
2. Connect was killed after 20,136 of 300,000 reads, and all but 66,667 rows were deleted before its restart.
3. Three writers changed 300 keys during a filtered blocking snapshot, a growth from 2 to 3 partitions, another kill, and a filtered incremental snapshot.
4. The offsets were reset, and a seventh of the rows deleted meanwhile.

A probe of array types also showed that `event.converting.failure.handling.mode=fail` stops the connector at a `numeric[]` with a NaN, and that a column declared with one dimension can hold
more. Debezium sends `[null, null]` for such an `integer[]`, and `"[Ljava.lang.String;@69aa04b6"` for each row of a `text[]`. The catalog cannot show that, so the decoder rejects both forms.

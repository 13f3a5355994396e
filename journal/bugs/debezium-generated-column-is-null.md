# A generated column became NULL, and a shift of a deferrable key lost rows

- **Found by:** a tester, which is a model, with PostgreSQL 15 and Debezium 3.7. cdba4a43 has both bugs.
- **How it showed:** The snapshot loaded a generated column, and every later change stored NULL in it. `UPDATE orders SET id = id + 1` with a `DEFERRABLE` key left 1 of 100 rows. Neither gave an error.
- **Cause:** `pgoutput` omits generated columns, and a missing field is NULL. The shift arrives as `d 1, c 2, d 2, c 3`, where `d 2` means the older of two rows with that key.
- **Fix:** A task stores which columns its snapshot events and its streamed events have had. It shows an `error` while the table has a column that a snapshot had, a later event lacked, and no streamed event ever had.
  A delete that follows a create event of its key in one transaction is skipped with its tombstone if its old image differs from the created row, or if a key update created a key whose previous event left a row.
  The task then keeps an `error`. It continues in both cases.
- **Rejected:** Rejecting the events that lack the column: one that is dropped between the snapshot and the first change gives the same events. Comparing whole images: without `REPLICA IDENTITY FULL`
  an old image has NULLs and fallbacks such as 0, so every outbox table would be reported. Stopping at a second row of a key: it needs a new snapshot even where skipping the delete is right, as for the tester's shift.
- **Cost:** The task's register has two more fields. A row that one transaction creates and deletes is parsed a third time. A batch of only tombstones may read earlier records again.
  A column that is dropped at the source before its first streamed change is reported until it is dropped in Sonmar.
- **Test:** `DebeziumFidelityTest`.

## What remains

- Without a snapshot event, as for a table that was empty, the events equal those of a table without the generated column, which may well exist only in Sonmar.
  A source that read its snapshot under an earlier release, or starts after it, has not seen one either.
- If the two rows of a key have equal values, `c 2, d 2` is also what a row emits that moves to key 2 and on. Only the key's previous event tells them apart. The check sees about the last 8,192 records, and fewer after a restart.
  Searching the whole topic would read it again for each batch of the usual renumbering by way of negative keys, and retention may have removed that event.
- The check also misses an update of the older row, [a topic with several partitions](debezium-routed-key-update-keeps-deleted-row.md), a delete that compaction has removed, and databases other than PostgreSQL.
  Of the create events before a batch, it compares one.

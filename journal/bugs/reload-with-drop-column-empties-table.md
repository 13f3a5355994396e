# A reload that also dropped a column left its table empty

- **Found by:** a tester, which is a model, in its check of [the guard of reloads](reload-erases-writes-made-during-its-load.md), which caused it.
- **How it showed:** `BEGIN; TRUNCATE t; INSERT INTO t ...; ALTER TABLE t DROP x; COMMIT` gave `40003` after its DDL, without a writer.
- **Cause:** The guard's lock made the dropped column count as copied, which refuses writes that are still to be stored. `CommitOrder` stored the load first only for a table that was read.
- **Fix:** It does so for a guarded removal too, [if its table loses a column](two-table-reload-commits-in-part.md).
- **Test:** `ConcurrentMessageTest.reloadStoresItsRowsBeforeItDropsAColumn`.

# A reload of two tables was committed in part beside a writer

- **Found by:** a tester, which is a model, in its check of [the order of a reload and a dropped column](reload-with-drop-column-empties-table.md), which caused it.
- **How it showed:** The first table's load took over 10 s to store, and a write to the second arrived. The commit gave `40003`, with only the first reloaded.
- **Cause:** Every guarded `TRUNCATE` followed the earlier writes, so those were stored under its lock.
- **Fix:** Only that of a table which loses a column does. A block that reads the second table, or drops one of its columns, keeps the risk and the explicit error.
- **Test:** `ConcurrentMessageTest.reloadOfTwoTablesTruncatesBothAtOnce`.

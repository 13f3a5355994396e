# An `UPDATE` after a query hid a concurrent write from `DROP COLUMN`

- **Found by:** an independent tester, which is a model.
- **How it showed:** A transaction selected a column, wrote its values to another one and dropped it. A row that arrived between the query and the `UPDATE` lost its value.
- **Cause:** The guard preferred a write's cut to a query's, even if it was later. It also ignored the columns that `ON CONFLICT DO UPDATE` reads.
- **Fix:** It takes the earlier of the first write's and the last query's cut, and counts those columns.
- **Cost:** A query before a complete copy can now cause `40001` too.
- **Test:** `SchemaCommitTest.laterUpdateHidesNoWriteFromADroppedColumn`.

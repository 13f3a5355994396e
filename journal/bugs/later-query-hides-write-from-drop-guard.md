# A second query hid a concurrent write from `DROP TABLE`, `TRUNCATE` and `DROP COLUMN`

- **Found by:** a tester, which is a model.
- **How it showed:** A transaction selected a table, looked up one row, stored its copy and truncated the table. A row that arrived between the two queries was lost.
- **Cause:** The guard kept the last query's cut, although the client may have copied the rows of any query.
- **Fix:** It keeps the first cut at which a query or a write has read the table.
- **Cost:** Reading the table again no longer avoids `40001`; the transaction must be retried.
- **Test:** `SchemaCommitTest.laterQueryHidesNoWrite`.

# `UPDATE` and `ON CONFLICT` overwrote a concurrent import

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** An import between a statement and its `COMMIT` was acknowledged, and its rows were then replaced or revived.
- **Cause:** Leaders check only log entries, and an import has none. After its barrier, the gateway sent the same rows with the new catalog version.
- **Fix:** A conditional append is first sent with the catalog version of its cut, so that any later barrier refuses it. If the table's snapshot has changed since, that counts as a conflict.
  Treating every barrier as one would let other tables' DDL starve a large statement.
  A write could also land between the import's check of the log and its barrier. The import of a keyed table now holds a [write lock](table-rebuild-drops-concurrent-write.md) for
  that time. If a writer removes the lock after 10 s, the import [commits nothing](import-commits-without-its-lock.md).
- **Cost:** After a barrier, a part is sent twice. If tiering has committed too, its keys are read again.
- **Test:** `WriteReevaluationTest.conflictsWithAnImport` and `conflictsWithAnImportThatIsCommitting`.

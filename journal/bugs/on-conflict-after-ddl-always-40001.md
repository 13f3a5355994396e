# `ON CONFLICT` after DDL always got `40001`

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** After `TRUNCATE` or a change of columns in the same transaction, a retry loop never ended.
- **Cause:** The guard for reads of such a table looked only at scans, and `ON CONFLICT` reads its target without one.
- **Fix:** It is refused with `0A000`, like `UPDATE` and `DELETE` there. One that replaces the whole row reads nothing, and still works.
- **Cost:** None.
- **Test:** `SchemaCommitTest.refusesOnConflictAfterAChangeOfItsTable`.

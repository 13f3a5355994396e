# The retry of a complete load is refused after an unrelated `DELETE`

- **Found by:** a tester, which is a model, in its check of [the refusal of an emptied upsert](retried-upsert-after-delete-empties-table.md), which extended it to upserts.
- **How it showed:** A job purged old rows, upserted with a key, and deleted one loaded row. Its retry gave `0A000` at the upsert, and changed nothing.
- **Cause:** `RegisteredWrite.checkRowsNotDeleted` attributes every missing row to the repeated `DELETE`.
- **Open:** No fix was attempted. That `DELETE`'s row count does not tell, since an earlier retry's may have removed the rows. The refusal stays, because without it the table can stay empty with no error.
- **Test:** `MessageRollbackTest.retriedUpsertSucceedsIfALaterStatementHasDeletedItsRow` is expected to fail.

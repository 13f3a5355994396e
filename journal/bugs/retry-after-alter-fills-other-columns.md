# After `ALTER TABLE`, a retry filled other columns, or was refused as invalid

- **Found by:** a tester, which is a model.
- **How it showed:** After `RENAME a TO old_a` and `ADD a`, the missing rows of a half-written `INSERT` went to the new column. The retry of an upload gave `42703` after a rename,
  and that of `COPY` without a column list `22P04` after `ADD COLUMN`.
- **Cause:** [The first attempt's catalog](retry-names-altered-column.md) was used only if planning failed, or a source had another layout. Uploads recorded none.
- **Fix:** Every write with a key looks up its first attempt before it is planned (`FirstAttempt`), and uses that catalog. The target keeps its current columns, under their former names, if the request means the same with them,
  so that a reload or a half-written `UPDATE` is still completed after `ADD COLUMN`. A transaction whose uncommitted DDL changes what a name denotes records no version, since none has its columns.
- **First version:** It used the former columns whenever a name was reused. A tester showed that a half-written `UPDATE` then never completed after a conflict
  (`retryCompletesAnUpdateOfAChangedRowAfterANameIsReused`). It also recorded no version after any DDL, even `TRUNCATE` (`truncatingReloadIsRetriedAfterAColumnIsRenamed`).
- **Limits:** The catalog lasts for `cut.retention` after the `ALTER TABLE`. A key is found through its table, so a former table name gives `42P01`.
- **Cost:** Two more lookups in the log for each write with a key, uploads included. Their time was not measured.
- **Test:** `AlteredRetryTest.retryFillsTheColumnsOfItsFirstAttempt`, `copyWithoutAColumnListKeepsItsColumns`, and `IdempotencyKeyTest.retriedUploadNamesTheColumnsOfItsFirstAttempt`.

# A retry stored the internal name of a newer column

- **Found by:** a tester, which is a model.
- **How it showed:** After `ADD COLUMN note`, the retry of an interrupted `UPDATE t SET audit = row_to_json(t)` stored the field `"\u0000note"`.
- **Cause:** A retry was planned with the current columns under their former names. Whole rows and `*` included the newer ones, and lacked dropped ones.
- **Fix:** The planner tries the statement with one more column, which it cannot name. If it reads that column, it gets the first attempt's columns.
- **Cost:** One more plan in a retry after `ADD COLUMN` or `DROP COLUMN`. Such a statement gives `40003` if a row that it still has to write has changed too.
- **Test:** `AlteredRetryTest.wholeRowHasTheColumnsOfItsFirstAttempt`.

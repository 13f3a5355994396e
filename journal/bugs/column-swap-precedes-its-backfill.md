# `COMMIT` swapped a column in before it had stored its backfill

- **Found by:** a tester, which is a model. cdba4a43 has it too.
- **How it showed:** Readers saw NULL in the column, and the backfill overwrote acknowledged writes.
- **Cause:** A rename of a column is no change of layout, so it preceded the transaction's writes.
- **Fix:** `NameChanges` counts a step that replaces a column as publishing its table, so earlier writes to the table precede it.
- **Cost:** The DDL is committed in two parts if the backfill needs an earlier step.
- **Test:** `RenameCommitTest.swapsAColumnInOnlyAfterItsBackfill`.

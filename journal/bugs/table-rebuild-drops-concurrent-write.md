# A rebuild of a table lost concurrent writes

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** A transaction renamed, copied and dropped a table. A row that another session inserted before the `COMMIT` was in no table.
- **Cause:** The commit compared only definitions.
- **Fix:** If a transaction drops or truncates a table that it has read, `CopiedTableGuard` adds a `WriteLock` to the catalog, writes its barrier, and checks the log and the imports since that
  read. The change that removes the rows needs the lock, and removes it. A writer that has waited 10 s removes it instead, so safety depends on no clock.
- **Rejected:** A check without the lock loses the rows that arrive before the barrier. A lock from the DDL statement on would let an idle session stop ingestion.
- **Cost:** One more catalog change and barrier in such a commit. It fails with `40001` for as long as others keep writing to the table.
- **Test:** `SchemaCommitTest.keepsARowThatArrivesAfterItsTableWasRead`, `losesNoRowThatRacesWithTheCommit`, and `WriteLockTest`.

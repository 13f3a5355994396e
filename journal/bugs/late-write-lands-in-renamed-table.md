# A write went to a table or column that another session had renamed and copied

- **Found by:** a tester, which is a model. cdba4a43 has it too.
- **How it showed:** A rebuild that kept its original as a backup lacked a row that was inserted before its `COMMIT`. A write that was unfinished during the rotation of a table, or the
  replacement of a column, was acknowledged after the copy, and was lost with the old table or column.
- **Cause:** The commit guarded only what it dropped or truncated. A write found its table and columns by ID, whatever its names denoted by then.
- **Fix:** `NameChanges` records which committed names a step gives to another table, view or column. `CommitOrder` guards a table that was read and loses such a name, as it does a dropped one.
  `ReusedNameGuard` fails a write whose name another session has reused, at the catalog version with which each part is sent. An import fails likewise.
  The transaction's own renames, a retry that is planned with its first attempt's names, and Kafka sources are exempt.
- **Rejected:** Failing writes after every rename, since a plain rename beside writers works in PostgreSQL. So a rename whose former name stays free is still no barrier for a later copy, which is a known issue.
- **Cost:** A write that is in flight during a swap gets `40001`, or `40003` if some shards have stored it, where PostgreSQL would make one side wait. A swap that has read the live table fails while others write to it.
- **Test:** `RenameCommitTest.replacesACopiedTableOnlyWithoutAConcurrentWrite`, `refusesALateWriteToAReplacedTable` and `refusesALateValueOfAReplacedColumn`;
  `DestructiveCommitTest.importFailsAfterItsTableWasReplaced` and `importFailsAfterAColumnWasReplaced`.

# `COMMIT` swapped a table in before it had stored its load

- **Found by:** a tester, which is a model. cdba4a43 has it too.
- **How it showed:** A transaction loaded a table and renamed it to the live name. Readers saw it empty and then filling, and the load overwrote their upserts.
  With `DROP TABLE` in place of the first rename, a failed `COMMIT` left only an empty table.
- **Cause:** Writes preceded the DDL only if it changed the layout of a table that was read, or if all of their segment went to new tables.
- **Fix:** A write also precedes a later step that renames its table, or that makes an existing name read it through a view. A new table that takes an existing name is loaded first, whatever the order of the statements.
  Writes to new and to existing tables form separate segments, so a migration's version row after a load still follows the DDL.
- **Rejected:** Waiting for every view of a written table. `DROP VIEW v; TRUNCATE t; INSERT INTO t ...; CREATE VIEW v` would leave `v` absent during the load.
- **Cost:** Writes keep their order, so those before such a load precede the DDL too. If the load needs an earlier step, such as a `TRUNCATE`, the DDL is committed in two parts.
- **Test:** `RenameCommitTest.swapsATableInOnlyAfterItsLoad` and `switchesAViewOnlyAfterTheLoad`.

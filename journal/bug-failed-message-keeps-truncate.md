# A failed message kept its `TRUNCATE`

- **Found by:** a tester, which is a model.
- **How it showed:** `TRUNCATE t; INSERT INTO t ...` in one message or pipeline left `t` empty if the `INSERT` failed. PostgreSQL rolls the message back.
- **Cause:** Outside a block, each DDL statement committed the write group and then itself.
- **Fix:** DDL joins the write group, which commits like a block. A write that reads a table which the group truncates is previewed on an empty table, and evaluated again after the
  commit. Where a block would refuse a statement, `GroupMembership` commits the group first, so such scripts keep working. `DestructiveRetryGuard` now sees a whole pipeline before its first change.
- **Open:** An error after such a commit does not undo the group. A query of the group's changes needs them stored, since its cut must repeat its rows. For that reason `MessageRetryCheck` stays.
- **Rejected:** Undoing committed DDL after the error: other sessions may have written meanwhile, and a crash would skip it. Staging `CREATE TABLE IF NOT EXISTS`: concurrent start-up scripts would fail with `42P07`.
- **Cost:** Not measured. `CREATE TABLE` beside other statements takes two catalog changes. A write that reads a truncated table is evaluated twice. A concurrent `ALTER TABLE` of a table that the group alters is `40001`.
- **Test:** `MessageRollbackTest`. `SchemaChangeTest` expected an empty table after `TRUNCATE` and a retried load in one pipeline. It now expects that of separate messages, and the rows of one pipeline, as in a block.

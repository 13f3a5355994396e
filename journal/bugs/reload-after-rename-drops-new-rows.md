# A reload that renamed its table first and dropped it last removed the rows written meanwhile

- **Found by:** a tester, which is a model, in its check of [the guard of reloads](reload-erases-writes-made-during-its-load.md).
- **How it showed:** Another session wrote to `t` during `BEGIN; ALTER TABLE t RENAME TO t_old; CREATE TABLE t; load; DROP TABLE t_old; COMMIT`. Both succeeded, and the row was gone.
- **Cause:** The guard started at the `DROP`, which no load followed. In PostgreSQL the writer waits from the `RENAME` on.
- **Fix:** For a table that the block empties, the guard starts at its first `RENAME`.
- **Cost:** Such a block fails with `40001` beside writers. A block that loads a new table first, and then drops the old one unread, still removes the writes up to its commit, which are ordered before its `DROP` (`ConcurrentMessageTest.writeBesideAnUncommittedDropPrecedesItsBlock`).
- **Test:** `ConcurrentMessageTest.reloadThatDropsTheRenamedTableLastKeepsAConcurrentWrite`.

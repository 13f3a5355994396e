# The isolation level could be set after a write

- **Found by:** a tester, which is a model.
- **How it showed:** `SET TRANSACTION ISOLATION LEVEL` succeeded after a write, which had read another cut. PostgreSQL gives `25001`.
- **Cause:** Only queries fixed the transaction's modes.
- **Fix:** Writes do too, and so does `ALTER`, `DROP` or `TRUNCATE` in a block.
- **Cost:** None.
- **Test:** `RenameCommitTest.refusesAnIsolationLevelAfterAChange`.

# Retention failed the drop of a table that was read

- **Found by:** a tester, which is a model.
- **How it showed:** `BEGIN; SELECT count(*) FROM a; CALL sonmar.expire('a'); DROP TABLE a; COMMIT` gave `40001` without another session.
- **Cause:** `CopiedTableGuard` detected imports by the content version, which retention changes too.
- **Fix:** If the content versions differ, it compares the sources of the import ledgers. An import that changes rows changes them, and retention does not.
- **Cost:** Reads of two ledgers for each check, after a change of the content version.
- **Test:** `RenameCommitTest.retentionIsNoConflict`.

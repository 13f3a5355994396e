# An import committed after a write had removed its lock

- **Found by:** a developer, which is a model, from the code.
- **How it showed:** With an upload delayed for over 10 s, an `UPDATE` hid an imported row that it had not read. The import reported `40003`.
- **Cause:** The import checked its lock only after the commit.
- **Fix:** The lock is a condition of the commit's compare-and-set. Without it, nothing is imported.
- **Cost:** None.
- **Test:** `WriteReevaluationTest.importCommitsNothingAfterAWriteHasRemovedItsLock`.

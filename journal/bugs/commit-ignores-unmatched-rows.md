# `COMMIT` ignored a row count of 0 that no longer held

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** Two transactions each decremented a quantity of 2 and marked it as sold out at 0. Both committed, and the row had 0 and no mark.
- **Cause:** A statement that rejected a buffered row had no part, so nothing checked it when that row was evaluated again.
- **Fix:** A [replay](batch-revives-deleted-row.md) includes the statements that did not match, and compares which of them affect each key. Before the first append, `CommitCheck` replays a
  transaction of several entries on the current rows, so that an earlier conflict is `40001` and not `40003`.
- **Cost:** Such a commit takes a cut round for each run, and one read of its keys if the table has changed. Runs of over 32,768 rows skip that check.
- **Test:** `BufferedDependencyTest.commitFailsWholeIfAStatementThatMatchedNothingWouldNowMatch`.

# The retry of a move emptied a table that had replaced its source

- **Found by:** a tester, which is a model.
- **How it showed:** A transaction copied a table with a key, and dropped it. A producer filled a new table of that name, and the retry dropped that one too.
- **Cause:** The retried copy has the ID of the former table, so the new one counted as never read.
- **Fix:** A table that has taken the name of a retried write's source is recorded. A write that changes its rows, `DROP TABLE` and `TRUNCATE` give `0A000`.
- **Cost:** `DROP TABLE` and `TRUNCATE` are refused even if the new table is empty.
- **Test:** `MessageRetryTest.retriedMoveKeepsTheRowsOfAReplacedSource`.

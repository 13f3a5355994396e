# The recheck of a limit compared a row with its old version

- **Found by:** a tester, which is a model, as a regression.
- **How it showed:** `UPDATE t ... WHERE id = (SELECT id FROM t WHERE n = (SELECT max(n) FROM t) LIMIT 1)` changed nothing if that row's `n` rose concurrently.
- **Cause:** The recheck of the conditions below the limit read the new row in the first scan, and the old row in the nested one.
- **Fix:** It covers only the operators below the first nested scan of the table. They include each conjunct without a subquery, such as a job's status.
- **Cost:** The other conditions stay at the cut, as in PostgreSQL.
- **Test:** `ReevaluatedScanTest.updatesALimitedRowThatStillMatches` and `skipsALimitedRowThatNoLongerMatches`.

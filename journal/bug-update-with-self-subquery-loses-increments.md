# An `UPDATE` that read its own row through a subquery lost concurrent changes

- **Found by:** a tester, which is a model, as a regression of [the fix for subqueries](bug-update-rereads-own-writes.md).
- **How it showed:** Two sessions ran `SET n = (SELECT n FROM counters WHERE id = 1) + 1` 30 times each, and the result was 30. PostgreSQL loses them too, but Sonmar promises not to.
- **Cause:** A replay replaced only the target's scan, so the subquery still read the row's old version.
- **Fix:** Other scans of the table read the statement's cut with the changed rows replaced. If the statement changes several rows, scans below an aggregate, a window or a limit
  are left alone, so that all its rows get one value of `(SELECT sum(share) ...)`. Such a statement can still overwrite a change that it reads only through an aggregate.
- **Cost:** An anti join in each such scan of a replay.
- **Test:** `WriteReevaluationTest.losesNoChangeOfARowThatItReadsThroughAnotherScan`.

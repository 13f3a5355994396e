# An `UPDATE` that read its own row through a subquery lost concurrent changes

- **Found by:** a tester, which is a model, as a regression of [the fix for subqueries](update-rereads-own-writes.md).
- **How it showed:** Two sessions ran `SET n = (SELECT n FROM counters WHERE id = 1) + 1` 30 times each, and the result was 30. PostgreSQL loses them too, but Sonmar promises not to.
- **Cause:** A replay replaced only the target's scan, so the subquery still read the row's old version.
- **Fix:** Other scans of the table read the statement's cut with the changed rows replaced. If an `UPDATE` changes several rows, scans below an aggregate, a window or a limit
  are left alone, so that all its rows get one value of `(SELECT sum(share) ...)`. That still lost changes, and let two workers claim the same jobs through `id IN (SELECT ... LIMIT 10)`. Such a scan is now replaced too if it
  reads a column that the statement assigns without computing it directly from its old value, and always in a `DELETE`. A changed row can then get another aggregate than the others; an error was rejected, because the other shards are written by then.
- **Cost:** An anti join in each such scan of a replay.
- **Test:** `WriteReevaluationTest.losesNoChangeOfARowThatItReadsThroughAnotherScan`, `changesNoRowThatHasLeftALimitedSubquery`, `losesNoChangeOfAColumnThatItAlsoCopies`.
- **Later:** [A proof of key equality](replayed-window-stores-duplicate-numbers.md) replaced this choice of scans.

# An `UPDATE` or upsert that read its own row in other ways lost concurrent changes

- **Found by:** two testers, which are models.
- **How it showed:** Four sessions ran `SET n = coalesce((SELECT max(n) + 1 ... WHERE c.id = counters.id), n)` 60 times, and about 16 increments remained. A self-join that reads `_offset` lost changes too, as did
  `INSERT INTO t SELECT id, n + 1 FROM t ON CONFLICT ... SET n = excluded.n`.
- **Cause:** [A replay](update-with-self-subquery-loses-increments.md) took every aggregate for one that the rows share, and skipped scans with hidden columns. `ON CONFLICT` evaluated its source once, and was
  unconditional if it assigned all columns.
- **Fix:** An aggregate, window or limit that refers to the target's primary key is not shared, so it reads the changed row. A replay reads the hidden columns if any scan of the table does.
  `DO UPDATE` whose source scans its table is conditional, and a conflict evaluates that source again with the changed rows.
- **Cost:** Such an upsert holds its proposed rows uncompressed, like every conditional one, and each conflict scans its source again.
- **Test:** `WriteReevaluationTest.losesNoChangeOfARowThatItReadsThroughAnotherScan` and `upsertFromItsOwnTableLosesNoChange`.
- **Later:** [A proof of key equality](replayed-window-stores-duplicate-numbers.md) replaced this choice of scans.

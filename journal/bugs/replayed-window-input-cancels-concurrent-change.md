# A re-evaluated window canceled a concurrent increment

- **Found by:** a tester, which is a model, as a regression.
- **How it showed:** A FIFO allocation through `sum(n) OVER (ORDER BY id) - n` left 5 in a row instead of 105. A version guard beside a `LIMIT` compared the new row with itself.
- **Cause:** The replay combined the window's value for the old row with the columns of the new row.
- **Fix:** It does so only if the window or limit depends on nothing but keys, and thus holds for both versions. Otherwise the subquery stays at the cut.
  If a limit selects the targets of an `UPDATE` or `DELETE`, a row that no longer satisfies its conditions is still skipped, so that two workers do not claim one job.
- **Cost:** An assignment from such a subquery's columns overwrites a concurrent change, as in PostgreSQL. The upsert from `ORDER BY random() LIMIT 3` in `ReevaluatedScanTest` now expects that.
- **Test:** `ReevaluatedScanTest.updateReadsSharedResultsAtItsCut` and `skipsALimitedRowThatNoLongerMatches`.

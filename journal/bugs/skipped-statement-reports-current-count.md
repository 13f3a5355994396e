# A skipped statement reported the current row count

- **Found by:** reading the code, by a model.
- **How it showed:** `DELETE FROM target` before a copy with a key reported 0 rows, and 1 in the retry, which skipped it.
- **Cause:** The statement has no key, so no record had its count.
- **Fix:** The final counts of the covered statements are recorded before the load's first part, and those after the load in the commit's record.
- **No fix exists inside `BEGIN`:** The count is sent before the key arrives. A retry and the job's next run send the same requests up to there, and need different counts.
  Failing the `COMMIT` would fail every retry.
- **Rejected:** Counts in the registration. It precedes the appends, and a conflict can change them.
- **Cost:** One more log append for a reload. More than 10,000 counts are not recorded, because log nodes keep each record for an hour.
- **Test:** `DestructiveRetryTest.skippedStatementsReportTheirOriginalRowCounts`. `skippedStatementOfABlockReportsItsOriginalRowCount` is expected to fail.

# A query without a match made another user's panel of latest rows fail for good

- **Found by:** a tester, which is a model.
- **How it showed:** Every refresh failed with SQLSTATE 54000, although the panel needed only the last second.
- **Cause:** The remembered span was keyed without the filters, and a failure never replaced it.
- **Fix:** The key includes the scan's conditions that do not read the time column, and SQLSTATE 54000 removes the span. So a panel whose own rows were once too rare recovers too, after one failure.
- **Rejected:** The whole predicate as the key: its time literals change at each refresh.
- **Cost:** A filter's first execution starts from the default span.
- **Test:** `LatestRowsTest`.

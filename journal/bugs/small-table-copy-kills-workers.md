# One key lookup in a table of 18,000 rows of 60 kB ended every worker

- **Found by:** a tester, which is a model.
- **How it showed:** The gateway retried the lookup on each worker in turn.
- **Cause:** A table was small by its row count alone, and the worker decoded and concatenated it outside any budget.
- **Fix:** The worker adds up the decoded sizes from the Parquet footers and the tail's chunks first. If they exceed the cache of copies, it reports a miss and the gateway scans. It reserves the rest from the refreshes' memory. This also covers an old cut whose long tail the gateway's estimate misses.
- **Rejected:** Deciding on the gateway by file sizes: compressed size is no bound.
- **Cost:** A query on such a table makes one more call before its scan.
- **Test:** `LargeValuesTest.smallTableIsCopiedOnlyIfItsColumnsFit`.

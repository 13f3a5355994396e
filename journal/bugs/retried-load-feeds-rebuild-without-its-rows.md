# A retry rebuilt a table from a load whose rows were deleted

- **Found by:** a tester, which is a model.
- **How it showed:** A message loaded a staging table with a key, rebuilt a report from it, and deleted the staging rows. Its retry left the report empty.
- **Cause:** The retry skipped the load, and no check covered a write that reads the target of a skipped one.
- **Fix:** Such a write fails with `0A000` unless the load's rows still exist. The refusal discards a buffered `DELETE` of the report. Without `BEGIN`, a `TRUNCATE` or `DROP TABLE` after such a load is refused before it commits.
- **Open:** Rows that the first attempt has updated instead look like those of another session, and the rebuild reads them. In a pipeline, an append-only load has no keys to look up, so the report is emptied before the refusal.
- **Cost:** Such a retry reads the load's keys. It is also refused if another session has deleted one.
- **Test:** `DestructiveRetryTest.retriedMessageOrPipelineKeepsItsRebuiltTable`. It replaces an expected failure that required the retry to succeed.

# A query between a work table's fill and its copy hid the fill from a retry

- **Found by:** a tester, which is a model, by reading the code.
- **How it showed:** A message filled a work table, ran a query, copied the work table with a key, and deleted the source. Its retry deleted a newer row that was not copied.
- **Cause:** The query ended the write group, and the next group inherited only retried writes.
- **Fix:** It also inherits the writes that have read a table, and checks those that filled a retry's source.
- **Cost:** A message keeps one entry for each distinct target and scans.
- **Test:** `DestructiveRetryTest.retryRemovesNoRowThatOnlyAnEarlierWriteGroupHasCopied`.

# Retention removed rows after `RESET (retention)` had returned

- **Found by:** an independent tester, which is a model.
- **How it showed:** A table without retention went from 20 rows to 7.
- **Cause:** The pass used the option from its start, and only a poll of the cached catalog ended the task.
- **Fix:** The compare-and-set of a retention pass requires that the option is unchanged; otherwise the pass starts over.
- **Cost:** None.
- **Test:** `ArchiveCommitterTest.refusesRetentionAfterItsOptionChanges`.

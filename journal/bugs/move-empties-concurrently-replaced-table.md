# A move emptied the table that had replaced its source

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** Another session dropped, created and filled `staging` between a copy and the `TRUNCATE staging` of one transaction. Its rows were lost.
- **Cause:** Reads were recorded by table ID, so the new table counted as unread. Without writes, DDL was also replayed by name unchecked.
- **Fix:** `TableReads` records names too. A table that takes such a name, other than by the DDL of the session, counts as read and not copied.
- **Cost:** Such a transaction is `40001`.
- **Test:** `DestructiveCommitTest.keepsATableThatReplacedTheCopiedOne` and `keepsATableThatReplacedTheQueriedOneBeforeTheCommit`.

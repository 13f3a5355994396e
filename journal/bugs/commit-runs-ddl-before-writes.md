# `COMMIT` destroyed the source of its own writes

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** A merge from a table and its `TRUNCATE` always ended in `40003`, with the amounts in no table.
- **Cause:** The DDL was committed first, and a write was then evaluated again on the emptied table.
- **Fix:** `CommitOrder` stores the earlier writes before a step that drops, truncates or alters the columns of a table that the transaction has read. The DDL is tried on the latest catalog first.
  It is split only where such a write needs an earlier step. Always writing first was rejected: a migration's version row would precede its DDL.
- **Cost:** One more read of the catalog. A fault between the two parts of split DDL leaves the first, with `40003`.
- **Test:** `SchemaCommitTest.storesWritesBeforeTheirSourceIsDestroyed`, `alternatesWritesAndTheChangesOfTheirColumns` and `destroysNothingIfAWriteFails`.

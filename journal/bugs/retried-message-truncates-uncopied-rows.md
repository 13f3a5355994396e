# A retried message truncated rows that it had not copied

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The retry of a copy with a key and `TRUNCATE events`, without `BEGIN`, removed the rows that had arrived since the first attempt.
- **Cause:** The record of reads ended with the write group, which DDL, a query or Flush ends.
- **Fix:** `TableReads` lasts until the end of the message or pipeline, and counts its own rows. DDL, and a later group that changes the source of a retried write, pass the same check as a commit.
- **Cost:** A message that destroys what it has read locks that table, and fails beside a concurrent writer.
- **Test:** `DestructiveCommitTest.retriedMessageRemovesNoUncopiedRow`, `retriedMessageRemovesNoRowThatItsSkippedUpdateHasNotRead` and `messageKeepsARowThatArrivesAfterItsCopy`.

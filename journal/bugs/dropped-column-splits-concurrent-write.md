# A block that dropped a column and then read a table had no serial order with a writer of both

- **Found by:** reading the code while fixing [a reload that altered another table](ddl-on-second-table-splits-concurrent-write.md).
- **How it showed:** During `BEGIN; ALTER TABLE target DROP n; TABLE source; COMMIT`, another session wrote a row to both tables. The read lacked that row, and the commit dropped the other one's value.
- **Cause:** [The rule for a dropped table](drop-before-read-splits-concurrent-write.md) did not cover a dropped column.
- **Fix:** It covers both: if a read follows the drop, either that table or every read table is unchanged at the commit.
- **Rejected:** Exempting a read of the altered table itself, which has the same anomaly. Conflicting only with writes that fill the column: the log's conditions name keys and tables, not columns.
- **Cost:** A block that drops a column and then reads its table fails with `40001` beside a writer, also one that omits the column. It can drop the column last, or in its own transaction.
- **Test:** `ConcurrentMessageTest.readAfterADroppedColumnFollowsTheWritersOfThatColumn`, and two cases of `blockThatReplacesNoRowsCommitsBesideAWrite`.

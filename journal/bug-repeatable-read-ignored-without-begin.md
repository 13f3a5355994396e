# `REPEATABLE READ` was ignored without `BEGIN`

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** In such a session, a message that copied a table and deleted its rows lost those that arrived in between.
- **Cause:** Only a block held a cut.
- **Fix:** A message or pipeline of several statements holds its first cut until it commits a change. After a copy, a write that would read a later cut fails with `0A000`.
- **Open:** A query after that commit reads a new cut, since it must show the message's own changes.
- **Cost:** Such a message has the limits of a block: no `UPDATE`, `DELETE` or copy after a query, and `40001` if a row that it moves has changed.
- **Test:** `MessageRollbackTest.repeatableReadMessageReadsOneCut` and `repeatableReadMoveIsRefusedWithoutItsFirstCut`.

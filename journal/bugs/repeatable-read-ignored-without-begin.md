# `REPEATABLE READ` was ignored without `BEGIN`

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** In such a session, a message that copied a table and deleted its rows lost those that arrived in between.
- **Cause:** Only a block held a cut.
- **Fix:** A message or pipeline of several statements holds its first cut until it commits a change. `MessageCutGuard` refuses, with `0A000`, a write at a later cut that changes a copied table or deletes from a queried one.
- **First version:** It refused every copy after a commit and every change after a query, so valid scripts failed after their `TRUNCATE`. It also forgot a query at a commit, so a later `DELETE` removed unread rows. A tester, also a model, found both.
- **Open:** A query after that commit reads a new cut, since it must show the message's own changes.
- **Cost:** `40001` if a row that the message moves has changed. A refusal keeps the message's committed changes.
- **Test:** The `repeatableRead` tests of `MessageRollbackTest`.

# The retry of a move deleted new rows unless its `DELETE` was the first change of the source

- **Found by:** a tester, which is a model.
- **How it showed:** A copy with a key and two `DELETE` statements were retried after another session had inserted rows. The retry succeeded, and those rows were in neither table.
- **Cause:** Only the first change of a copied table gets a derived key. The others were refused only in `REPEATABLE READ`.
- **Fix:** In a retry, every other change that matches a row compares it with the copy's cut, and fails with `0A000` if it is new or differs. The commit fails if such a row changes afterwards.
  A statement with a subquery, `now()` or `random()` could match an unchanged row that was not copied, so it is refused if it matches any.
  A change with its own key, in a later stage of a message, was replayed on a newer row after a conflict. It now fails instead.
- **Still open:** The comparison cannot tell the move's own earlier changes from those of other sessions, so such an interrupted move is refused (`MessageRetryTest.retryCompletesAMoveThatHasChangedItsSource`).
- **Not covered:** Without `BEGIN`, a query or `TRUNCATE` after the copy starts another transaction, which a key has never covered.
- **Cost:** Such a retry reads its matched rows twice more. It is also refused if an earlier statement of the same move has changed them.
- **Test:** `MessageRetryTest.retriedMoveChangesNoRowThatItHasNotCopied` and `retryCompletesTheDeletesOfUnchangedRowsUnlessTheyDependOnItsTime`; `TransactionRetryTest.retryOfARegisteredDeleteInALaterStageRemovesNoNewerRow`.

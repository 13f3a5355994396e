# A `REPEATABLE READ` message deleted rows that its cursor had not read

- **Found by:** a tester, which is a model.
- **How it showed:** `DECLARE ... WITH HOLD; DELETE` without `BEGIN` removed rows of a concurrent writer that the cursor lacked.
- **Cause:** The cursor takes a cut of its own, so its query was not recorded.
- **Fix:** The query is recorded as one at an earlier cut, so the `DELETE` is refused with `0A000`.
- **Cost:** The refusal also comes without a concurrent writer.
- **Test:** `MessageRollbackTest.repeatableReadDeleteIsRefusedAfterAReadAtAnotherCut`.

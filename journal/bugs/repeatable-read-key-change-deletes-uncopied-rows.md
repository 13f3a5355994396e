# A `REPEATABLE READ` message deleted rows that its copy within one table had not read

- **Found by:** a tester, which is a model.
- **How it showed:** `INSERT INTO t SELECT ... FROM t; SELECT 1; DELETE FROM t` without `BEGIN` lost rows of a concurrent writer.
- **Cause:** `MessageCutGuard` ignored a source that is also the target.
- **Fix:** Such an `INSERT` counts as a query of its table, so the `DELETE` is refused with `0A000`.
- **Cost:** The refusal also comes without a concurrent writer.
- **Test:** `MessageRollbackTest.repeatableReadDeleteIsRefusedAfterAReadAtAnotherCut`.

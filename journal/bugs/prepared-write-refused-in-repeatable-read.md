# `EXECUTE` of an `UPDATE` or `DELETE` failed in `REPEATABLE READ`

- **Found by:** a tester, which is a model, as a regression of the fix for the cut of `EXECUTE`'s arguments.
- **Cause:** Evaluating the arguments counted as a query, after which the transaction refuses changes with `0A000`.
- **Fix:** They read the transaction's cut as a write does. The client sees none of their rows.
- **Test:** `IdempotencyKeyTest.preparedDeleteRunsInRepeatableRead`.

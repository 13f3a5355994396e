# `ON CONFLICT DO NOTHING` skipped a deleted key in `REPEATABLE READ`

- **Found by:** a tester, which is a model, as a regression of [the fix for `REPEATABLE READ`](repeatable-read-writes-use-new-cuts.md).
- **How it showed:** The statement reported 0 rows for a key that another session had deleted, and the key had no row after the commit.
- **Cause:** The conflicting row was read at the transaction's cut, and a skipped key is in no part.
- **Fix:** The statement also reads its conflicting keys at a fresh cut, and inserts those that are gone.
- **Cost:** One more cut round and read for such a statement.
- **Test:** `WriteReevaluationTest.repeatableReadSkipsNoInsertForADeletedRow`.

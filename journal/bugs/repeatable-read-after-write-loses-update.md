# `REPEATABLE READ` after a write lost an update

- **Found by:** a tester, which is a model, as a regression.
- **How it showed:** In the message `UPDATE t ...; BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t ...; COMMIT`, the second `UPDATE` overwrote another session's increment.
- **Cause:** The transaction adopted the cut that had planned the first write, which was evaluated at a later one. Both writes formed one `ConditionalRun`, which detects only changes since its first write's cut.
- **Fix:** After such a write the transaction resolves a new cut. `SET TRANSACTION` between writes can still produce that order, so a write at the transaction's cut joins no run that began at a statement's own cut.
- **Cost:** One more cut round, and separate appends, in transactions that mix the two levels.
- **Test:** `WriteReevaluationTest.refusesRepeatableReadAfterAWriteOfTheMessage` and `refusesAnotherIsolationLevelAfterAWrite`.

# `EXECUTE` of a write evaluated its arguments at `sonmar.cut`

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** It stored an old `now()`, and `max(id) + 1` overwrote a newer row.
- **Cause:** The arguments were an ordinary query.
- **Fix:** They read a fresh cut, or the transaction's. `EXECUTE` of an `UPDATE` or `DELETE` with arguments is still refused in `REPEATABLE READ`.
- **Cost:** None.
- **Test:** `StoredDefinitionTest.executeEvaluatesItsArgumentsOutsideAHintAndForAWriteAtAFreshCut`.

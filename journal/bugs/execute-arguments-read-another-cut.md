# `EXECUTE` evaluated its arguments at another cut than its query

- **Found by:** an independent tester, which is a model.
- **How it showed:** `EXECUTE panel (now() - interval '10 s')` counted up to 243 rows too many, and its rerun at `sonmar.last_cut` differed.
- **Cause:** The arguments were a query of their own, which consumed a fresh cut.
- **Fix:** A query takes its cut first, and evaluates the arguments at it.
- **Cost:** None.
- **Test:** `StoredDefinitionTest.executeEvaluatesItsArgumentsAtTheCutOfItsQuery`.

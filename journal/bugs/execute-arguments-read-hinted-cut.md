# `EXECUTE` evaluated its arguments at a hint's cut

- **Found by:** the tester who checked this release's change, which is a model. No release has the bug.
- **How it showed:** `now()` in an argument was the hinted cut's, and `random()` equaled the query's own.
- **Cause:** [An earlier fix](execute-arguments-read-another-cut.md) evaluated all arguments at the query's cut.
- **Fix:** With a hint, or with `random()`, they are a query of their own again.
- **Cost:** None.
- **Test:** `StoredDefinitionTest.executeEvaluatesItsArgumentsOutsideAHintAndForAWriteAtAFreshCut`.

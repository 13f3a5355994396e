# `NOT IN` draws a correlated subquery twice

- **Status:** Fixed by [volatile calls](../volatile-calls.md).
- **Found by:** a tester, which is a model.
- **How it showed:** `1 NOT IN (SELECT v FROM (VALUES (1), (NULL)) z (v) WHERE t.g >= 0 ORDER BY random() LIMIT 1)` was true for about 100 of 400 rows, instead of none.
  A subquery that is the operand of a simple `CASE`, inside a branch of another `CASE`, also got several values.
- **Cause,** from reading: `RowSource.resolveMembership` applies the subquery once for the match and once to count NULLs, and the two operators give an outer row different identities.
  `RowSource.resolve` does not reuse a guarded subquery.
- **Fix:** [Undoing 15b69914](exists-redraws-random-sample.md) fixed the calls in operators without an outer reference, to which it had extended the bug. No fix was tried for the rest.
- **Tests:** `LateralRandomTest.drawsAnUncorrelatedPartOfNotInOnce`, and `drawsACopiedSubqueryOnce`.

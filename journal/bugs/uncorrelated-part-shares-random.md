# A part of a correlated subquery without an outer reference draws once

- **Status:** Fixed by [volatile calls](../volatile-calls.md), after one fix was tried and undone.
- **Found by:** a full test run, in which one case of `ReevaluatedScanTest` failed by chance.
- **How it showed:** A `DELETE` with `(SELECT min(r) FROM (VALUES (random() + t.n), (random())) v (r)) < 0.293` removed all 400 rows instead of about half.
- **Cause:** An operator that reads no outer column is evaluated once, and gets no identity of the outer row.
- **Tried:** 15b69914 gave the calls of such an operator an outer reference as a further argument. That fixed these cases, but [broke samples that PostgreSQL draws once](exists-redraws-random-sample.md)
  and exposed more statements to [the second draw of `NOT IN`](in-subquery-draws-random-twice.md). It left out `WITH` queries: a correlated one is inlined, and its copy in a nested subquery has other
  row identities, so the copies disagree, as they still do for calls in its correlated operators.
- **Tests:** `ReevaluatedScanTest.drawsAnUncorrelatedPartOfACorrelatedSubqueryForEachRow`, `LateralRandomTest.drawsAnUncorrelatedPart...ForEach...` and `repeatsACorrelatedCommonTableInANestedSubquery`.

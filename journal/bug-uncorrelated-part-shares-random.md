# A part of a correlated subquery without an outer reference drew once

- **Found by:** a full test run, in which one case of `ReevaluatedScanTest` failed by chance.
- **How it showed:** A `DELETE` with `(SELECT min(r) FROM (VALUES (random() + t.n), (random())) v (r)) < 0.293` removed all 400 rows instead of about half.
- **Cause:** An operator that reads no outer column is evaluated once, and gets no identity of the outer row.
- **Fix:** `CorrelatedRandomCalls` gives the calls of such an operator an outer reference as a further argument. The decorrelator, the row-by-row fallback and the replay of
  a write then treat it like any other correlated operator. As in PostgreSQL, an uncorrelated nested subquery or `WITH` query, a function in `FROM` and `TABLESAMPLE` still draw once.
  PostgreSQL's answer also depends on its plan: it shared the draw below a hashed `GROUP BY`, and in a `NOT EXISTS` that can be a join. Sonmar draws for each row there.
- **Cost:** Such a part now runs for each outer row, so its work is multiplied by their number; not measured. It has other values at a token from before the upgrade.
- **Open:** The same inside a correlated `WITH` query. The reference was tried there too, and gave PostgreSQL's answers for copies in one query level. But a correlated `WITH` query is inlined, and its
  copy in a nested subquery has another domain, so other row identities: the copies disagree, as they already do for calls in its correlated operators. The reference would have exposed more calls to that.
- **Tests:** `ReevaluatedScanTest.drawsAnUncorrelatedPartOfACorrelatedSubqueryForEachRow` and `LateralRandomTest`, which also has the two expected failures.

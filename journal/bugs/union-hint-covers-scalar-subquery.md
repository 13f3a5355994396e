# A cut hint covered a `UNION` operand that repeats the first as a scalar subquery

- **Found by:** an independent tester, which is a model.
- **How it showed:** `SELECT /*+ cut('old') */ count(*) FROM e UNION ALL SELECT (SELECT count(*) FROM e)` gave equal counts. So did `VALUES`, and `DISTINCT` columns in another order.
- **Cause:** `PlanSignatures` counted the join of a scalar subquery and the order of grouping keys, and `VALUES` was never compared.
- **Fix:** It ignores both, and `VALUES` is an operand like a `SELECT`. An operand without `FROM` is also compared by each of its subqueries, since a second tester wrapped one in `coalesce`.
- **What remains:** `interval '1 day'` differs from `'24 hours'`.
- **Cost:** None.
- **Test:** `CutHintTest.refusesHintForPartOfQuery`.

# Two copies of a subquery were different keys

- **Found by:** testers, which are models.
- **How it showed:** A `ROLLUP` key with a subquery kept its value in the subtotal rows if the select list repeated it. Such a key of `GROUP BY` could give `42803`,
  and one of `DISTINCT ON` or `DISTINCT` and `ORDER BY` gave `42P10`.
- **Cause:** Subqueries were compared by the identity of their relation, and each copy has its own numbers for outer references and recursive queries.
- **Fix:** They are compared by their plans, which `SubqueryNormalizer` renumbers. Calls of `random()` keep their own numbers, so each copy still draws.
- **Cost:** One more pass over each subquery's plan in the binder; not measured. Copies in one query level now run once.
- **Test:** The last statements of `subqueries.sql`, in `PostgresComparisonTest`.

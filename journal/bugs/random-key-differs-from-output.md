# A key with `random()` did not match its copy in the select list

- **Found by:** a tester, which is a model.
- **How it showed:** `SELECT floor(random() * 0) + a ... GROUP BY floor(random() * 0) + a` gave `42803`. By the same cause, `SELECT random() ... ORDER BY random()` sorted by a second draw, where PostgreSQL sorts by the output.
- **Cause:** Each call has its own number, so the copies were not equal.
- **Fix:** A key that equals an output but for those numbers is that output, and such a copy of a group key within an expression is that key. `SqlFuzzTest` found the second case.
- **Cost:** Such a query gives other rows at a token from before the upgrade.
- **Test:** Four queries at the end of `subqueries.sql`, in `PostgresComparisonTest`.

The same tester found that `USING` over `1` and `1.00` returns the left value, where PostgreSQL prefers the one that needs no cast. The values are equal, so the manual lists it with the other differences of scale.

# `CREATE TABLE AS` refused a group key with a redundant cast

- **Found by:** the tester who checked [declared types](ctas-numeric-cast-gets-scale-zero.md), which is a model. No release has the bug.
- **How it showed:** `SELECT round(a, 1)::numeric ... GROUP BY 1 ORDER BY round(a, 1)` failed with `42803`. A cast to `numeric` under `ROLLUP`, `coalesce`, `CASE`, a sign or a scalar subquery still gave `numeric(38,0)`.
- **Cause:** The binder marked each cast before it compared expressions, and the plan lost or nested some marks.
- **Fix:** Only the outputs of a `SELECT` or `VALUES` are marked, by their syntax, after grouping and `DISTINCT`.
- **Cost:** Iceberg readers get those columns as strings, like any other that is cast to plain `numeric`.
- **Test:** `DerivedNumericTest.aCastDeclaresTheTypeOfItsColumn`.

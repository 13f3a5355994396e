# `DISTINCT ON` kept one row of a set-returning function

- **Found by:** the tester of queries, which is a model.
- **How it showed:** `SELECT DISTINCT ON (customer) customer, unnest(items) ... ORDER BY customer, t DESC` returned one item of each latest order, where PostgreSQL returns all.
  Two smaller differences came with it. `ORDER BY name COLLATE "C"` sorted by an output label instead of the input column of that name.
  A window aggregate's `FILTER` did not guard a subquery in its argument, which then failed with `22012`.
- **Cause:** The binder expanded the functions before it chose the first rows. The parser discarded `COLLATE`. Only grouped aggregates passed their filter on.
- **Fix:** With `ORDER BY` the functions are expanded last, unless a key has one. A collated name prefers the input column; a label alone still works, unlike in PostgreSQL.
  Window aggregates pass their filter on.
- **Test:** Eight queries of `analytics.sql` in `PostgresComparisonTest`, of which five fail without the fix.

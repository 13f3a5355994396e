# The epoch of a far date failed the query

- **Found by:** a model's trial as a user.
- **How it showed:** One row in the year 56971, such as a time in milliseconds that was read as seconds, made
  `floor(extract(epoch FROM t) / 3600) * 3600` fail with `22003`.
- **Cause:** The epoch of a timestamp was a `numeric(18, 6)`, so that it fitted a long. The microseconds after the year 33,658 have 19 digits.
- **Fix:** It is a `numeric(19, 6)`, whose vector wraps the same longs. The floor of its quotient is still computed on longs where that is exact, and row by row otherwise.
- **Cost:** Other arithmetic on an epoch uses wide decimals; not measured by itself. `CREATE TABLE AS` gives such a column one more digit.
- **Test:** `PostgresCompatibilityTest`, whose sample timestamps include the years 56971 and 290000. `ExpressionCompilerTest` no longer requires the epoch itself to be a long.
- **A bug of the fix:** After an upgrade, `CREATE OR REPLACE VIEW` with a stored view's own query failed, because the view had recorded the narrower type.
  The new columns may now also equal those that the stored query has today. The developer, which is a model, found it; `SchemaEditorTest` shows it.

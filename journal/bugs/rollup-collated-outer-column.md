# A collated outer column was the same grouping key as the plain one

- **Found by:** a reviewer, which is a model.
- **How it showed:** In a correlated subquery, `SELECT c ... GROUP BY ROLLUP (c COLLATE "C")` gave NULL in the subtotal rows. PostgreSQL keeps the value of the outer column `c`, which is not that key.
- **Cause:** The binder dropped `COLLATE`, so both were one expression.
- **Fix:** An outer column with a collation other than `default` is bound to a `COALESCE` of one operand, which differs from the column.
- **Cost:** None.
- **Open:** The parser drops the `COLLATE` of any other expression, as in `ROLLUP ((c || 'x') COLLATE "C")`. That needs a new syntax node, and was not tried.
- **Tests:** The `ROLLUP (c COLLATE ...)` statements of `subqueries.sql`; `OpenSubqueryBugTest` for the open case.

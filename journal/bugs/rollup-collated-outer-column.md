# A collated outer column was the same grouping key as the plain one

- **Found by:** a reviewer, which is a model.
- **How it showed:** In a correlated subquery, `SELECT c ... GROUP BY ROLLUP (c COLLATE "C")` gave NULL in the subtotal rows. PostgreSQL keeps the value of the outer column `c`, which is not that key.
- **Cause:** The binder dropped `COLLATE`, so both were one expression.
- **Fix:** An outer column with a collation other than `default` is bound to a `COALESCE` of one operand, which differs from the column.
- **Cost:** None.
- **Later:** The parser dropped the `COLLATE` of any other expression. It is now a syntax node and, with several grouping sets, a placeholder in place of the `COALESCE`.
- **Tests:** The `ROLLUP (c COLLATE ...)` statements of `subqueries.sql`.

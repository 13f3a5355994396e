# Grouping sets merged two outputs that have the same expression

- **Found by:** an independent tester, which is a model, by comparing generated panels with PostgreSQL.
- **How it showed:** `SELECT date_trunc('day', t), date_trunc('day', t), count(*) ... GROUP BY ROLLUP (1, 2)` returned each detail row twice, in place of its subtotal.
- **Cause:** A key was identified by its expression. A position or an alias denotes its own output.
- **Fix:** With several grouping sets, the later of two such outputs is bound as an equivalent expression of another form.
- **Cost:** None for other queries.
- **Test:** Four queries of `analytics.sql`, which `PostgresComparisonTest` compares with PostgreSQL. It has no `ORDER BY`, since PostgreSQL 15 sorts such subtotals as if the two outputs were equal.

# A key with `COLLATE` preferred a label to an outer column

- **Found by:** a tester, which is a model.
- **How it showed:** In a subquery, `ORDER BY s COLLATE "C"` sorted by the output `s`. PostgreSQL reads the enclosing query's column `s`.
- **Cause:** With `COLLATE` a name is an expression, but the binder looked for it only in the subquery's own `FROM`. `GROUP BY` had the same mistake.
- **Fix:** Both look in the enclosing queries too. A name that is only a label still denotes that output, which PostgreSQL refuses, so that stored views keep working.
- **Cost:** None known.
- **Test:** The statements with `COLLATE` in `subqueries.sql`, in `PostgresComparisonTest`.

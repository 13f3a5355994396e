# `EXISTS` and `LATERAL` drew a sample again for each outer row

- **Found by:** a tester, which is a model. It was a regression of 15b69914, and was never released.
- **How it showed:** `DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM (SELECT DISTINCT ON (g) id FROM t ORDER BY g, random()) s WHERE s.id = t.id)` left rows of 6 groups instead of 10. Such queries also took quadratic time.
- **Cause:** 15b69914 repeated every part of a correlated subquery for each outer row. PostgreSQL plans these statements as joins, which draw once.
- **Fix:** The product change of 15b69914 is undone. Keeping it for scalar subqueries alone was rejected, because PostgreSQL's answer depends on its plan there too: with
  `t u JOIN (SELECT id FROM t ORDER BY random() LIMIT 100) s` in a correlated scalar subquery, all 400 outer rows got one sum in PostgreSQL 15.
- **Cost:** [The earlier bug](uncorrelated-part-shares-random.md) is open again, and the cases that 15b69914 added for it are expected failures.
- **Test:** `LateralRandomTest.drawsAJoinedSampleOnce`.

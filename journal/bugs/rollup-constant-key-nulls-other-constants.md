# A constant key of a grouping set made equal constants NULL

- **Found by:** an independent tester, which is a model. 68 of its 900 generated queries with repeated or constant outputs differed from PostgreSQL 15.
- **How it showed:** `SELECT 'all', coalesce(channel, 'all') ... GROUP BY ROLLUP (1, channel)` had NULL for the second output of its total, as had `count(*) + 1` beside the key `1`.
  `grouping(x)` tested the first output `x`, where PostgreSQL tests the first `x` of `GROUP BY`. `coalesce(x, NULL)` read the second of two keys `x`.
- **Cause:** Every subexpression that equaled a key read that key, also a constant. The [second of two equal keys](rollup-merges-repeated-select-items.md) had a form that a query can contain.
- **Fix:** A constant key and a repeated one get a form that no query can contain, so only their own outputs read them. `GROUPING` finds its keys by their original expressions, in the order of `GROUP BY`.
- **Which side is right:** The SQL standard groups only by columns, so it does not decide. PostgreSQL 15 and 18.6 agree on these cases, and differ from each other on 42 of the 900.
  Most other differences are PostgreSQL's errors: its `DISTINCT` drops rows that differ only in a repeated output, and returns them if the grouping is in a subquery with `OFFSET 0`.
  With that subquery, 14 of 3,900 queries still differ from PostgreSQL 15, all in a window: 11 order it by a constant that is also a key, and in 3 PostgreSQL ranks by the other of two equal outputs.
- **Second fix:** Another tester, also a model, found that a date or time literal still counted as no constant, since its cast could have read `'today'`; `HAVING` then lost the total. And `ORDER BY` no longer found the output of a constant key.
  A typed literal is now a constant, and a sort key is compared with the outputs' original forms.
- **Cost:** None for queries with one grouping set.
- **Test:** Six queries of `analytics.sql`, which `PostgresComparisonTest` compares with PostgreSQL, and its `distinctIsSortedByAConstantKey`.

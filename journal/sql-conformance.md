# Checking SQL against PostgreSQL

## Problem

Hand-written comparisons cover what their author thought of. They all passed while the faults below existed.

## What each method found

| Method | Found |
| --- | --- |
| TPC-H and TPC-DS at scale factor 0.01 | Nothing. |
| The same at scale factor 1 | Queries 51 and 67 exceeded a 180 MB limit, because a window on the gateway held its whole input. The cache built cubes with a group for each row of `store_sales`, and both workers ran out of heap. |
| sqllogictest, 5.5 million queries in 56 minutes | Nothing. |
| Generated queries | `SELECT DISTINCT` with a guarded subquery could not be ordered. |
| Mutated statements | A crash on a truncated `WITHIN GROUP`; a wrong `real IN (0.1, column)`; the type of `-(2147483648)`. |
| Long statements | A union of 2,400 constants took 13 s, because every row had the order keys of all inputs. An aggregate's `ORDER BY` of 50,000 keys ignored its timeout. |

## Decisions

- sqllogictest stores SQLite's results as hashes of coerced values. Asking PostgreSQL instead also checks types and labels. It
  runs without a cluster, for speed.
- Mutations take a token that followed the same token elsewhere, so that 12% of them are valid.
- The TPC-DS texts come from Spark's test jar, which has them with parameters filled in. Every column is appended to the final
  `ORDER BY`, so that `LIMIT` selects the same rows.

## Wrong guesses

- The workers' crash was first blamed on concurrent broadcast joins. It did not occur with the cache off.
- The oracle can be wrong. Over the rows 1, 1, 2 with `ORDER BY x ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING EXCLUDE TIES`,
  PostgreSQL 15 gives the first row the `array_agg` `{2}` but a `first_value` of NULL. The generator now avoids that case.
- Nor does it keep the NULL row of `SELECT DISTINCT 'a' FROM t GROUP BY ROLLUP (1)`. Both cases have tests with fixed results.

## Long fuzz runs

Seeds of 300,000 compared statements first gave 8 and 12 differences, then 1 to 4, then 0 or 1. Every edit of the corpus changes all
mutations, so each round found new kinds, about 25 in all. Most were valid oddities that got an error other than `0A000`. One returned
wrong rows: PostgreSQL attaches the `ORDER BY` of `(SELECT ... LIMIT 2) ORDER BY x` to the inner query, and so sorts before it limits.
Another seed can still find a difference.

## Excusing a difference only on evidence

The fuzz test dropped the rows of any query that had `LIMIT`, `lag`, `array_agg` or a like word: 80 of 477 seed queries. It never
mutated the 44 with a recursion or a series, sorted every result, and excused each data error that only Sonmar raised.

A narrower list of words was rejected, because `ORDER BY id LIMIT 2` and `ORDER BY channel LIMIT 2` differ only in the data. Now rows
are always compared, in order if the query has `ORDER BY`. After a difference:

1. PostgreSQL reruns the query on 48 shuffled copies of the tables, with 16 planner settings. One equal result is a match.
2. Otherwise the columns on which all those results agree must match.
3. Otherwise the query must have one of seven listed causes, such as the clock. That took 9 of 24,758 queries.

A data error that only Sonmar raises is wrong, unless PostgreSQL raises it too once each row is doubled and no table is empty.
`RandomQueryTest` and `SqlLogicTest` excuse none. `QueryComparisonTest` checks these rules with wrong results.

About 700,000 mutations then found:

| Fault | Kind |
| --- | --- |
| `substring('abcdef', '2', '3')` took positions; PostgreSQL takes a `SIMILAR` pattern. It is now refused. | Wrong value |
| `row_to_json(s)` used the column aliases of `stores s (a)` | Wrong value |
| `varchar UNION name` was `varchar` | Wrong type |
| An unused uncorrelated scalar subquery raised 21000 | Wrong error |
| A `RANGE` offset near the largest bigint overflowed on an integer key | Wrong error |
| `'-1'::oid` and `extract(j FROM ...)` were rejected | Wrong error |

Shuffling was expected to expose every unspecified order, but one window's sort fixes the order of the next window's peers. Each
column of such a query is therefore also shuffled alone. The oracle was wrong once more: it overflows on
`ROWS ... 9223372036854775807 FOLLOWING`.

Three fresh seeds (11, 12 and 13) then failed. PostgreSQL wraps around in `make_interval(years => 2147483647)`, which is now listed.
All three still report `SELECT sum(1) OVER (ROWS ...), <other windows>`: the first window has no order, so the pairing of its values with
the other columns is unspecified, and no shuffle shows that. Shuffling each column without the first did not help.

Still excused: a data error that only PostgreSQL raises, mostly for an invalid literal that no row reaches, and different SQLSTATEs
when both systems fail. A run fails unless 97% of the answered queries match.

## The fuzzer's counts

`SqlFuzzTest` ran with `fuzz.count=50000` and `fuzz.seed` 3, 5, 6 and 7. Of 24,758 mutated queries that either system answers, 24,313 match and 355 are unsupported. 22 differ where the result is unspecified or PostgreSQL is wrong, 40 are valid only in Sonmar, and 28 raise a data error in one system only. These seeds were rerun after their findings were resolved. Seeds 11 to 13 report an unordered window beside others, whose result is unspecified.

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

Three documented differences are not compared: that `DISTINCT`, the last digit of an unrounded `regr_*` result as a numeric, and a
refused value of more than 4 MiB.

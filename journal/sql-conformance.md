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

## Open differences

The fuzz run with seed 7 has eight. Five valid statements get an error other than `0A000`: `lcm` of numerics,
`generate_subscripts` with three arguments, `numeric('2', 1)`, `s.name` as a cast, and an `ORDER BY` of an input column outside a
parenthesized query with `LIMIT`. Two have another type: a `name` literal, and `- - -9223372036854775808`. One has another value:
`format_type(1700, 12)`, whose modifier is invalid.

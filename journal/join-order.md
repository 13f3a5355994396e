# Join order and plan rewrites

## Problem

Joins ran as written, and a comma join can start with a cross product. Tables have row counts and file ranges, but no
histograms, and a rerun at a cut must return rows in the same order whatever the estimates are.

## Options

| Option | Verdict |
| --- | --- |
| `ANALYZE` with stored histograms | Not built: one more stored format, which is stale for the tail. |
| Order at planning time | Not built: a cached plan does not know its literals. |
| Order while the query runs | Chosen. Inputs of up to 200,000 rows are evaluated first, as a broadcast needs anyway, and give exact sizes and key counts. The two parts with the smallest estimated join go next. Rows keep the order of the written joins. |

## What each change gains alone

Milliseconds in three alternating runs, with the cache off and one rewrite disabled by a temporary switch. TPC-H is at scale
factor 0.5 and TPC-DS at 1. Two workers ran on 20 cores of a shared machine with a load average of about 140, so only large
differences mean anything.

| Rewrite | Query | With | Without |
| --- | --- | --- | --- |
| Join order | TPC-H 9 | 697, 571, 768 | 2,838, 3,112, 3,067 |
| | TPC-H 8 | 990, 457, 479 | 1,313, 1,036, 810 |
| | TPC-DS 19 | 310, 347, 218 | 262, 366, 199 |
| `IN` as an inner join to distinct keys | TPC-H 18 | 959, 810, 766 | 1,167, 1,525, 1,614 |
| | TPC-DS 58 | 795, 525, 793 | 1,021, 1,079, 1,137 |
| Equal aggregations run once | TPC-DS 47 | 3,081, 2,561, 3,864 | 4,597, 4,987, 4,279 |
| A scalar subquery becomes a constant | Line items of the latest order date | 257, 180, 170 | 348, 346, 387 |
| | TPC-DS 54 | 624, 396, 305 | 247, 282, 202 |
| Filters implied by `OR`, on any columns | TPC-H 7 | 540, 466, 457 | 589, 752, 650 |
| | TPC-H 19 | 241, 258, 194 | 193, 187, 147 |
| | TPC-DS 13 | 559, 560, 509 | 267, 230, 219 |
| The same, on one column only (chosen) | TPC-H 7 | 1,286, 575, 489 | 921, 1,072, 877 |
| | TPC-H 19 | 490, 234, 351 | 335, 188, 242 |
| | TPC-DS 13 | 669, 581, 562 | 353, 431, 511 |

## Wrong guesses

An earlier filter was expected always to be cheaper. It is not: TPC-H 19 and TPC-DS 13 lose, probably because the join's key
filter drops those rows for less than a disjunction costs. TPC-DS 54 loses too, probably because its subqueries now run before the
join instead of beside it. Both rewrites stay, because on a time column they decide between reading a day and six years, and
these tables have none. Applying an implied filter only to file pruning was not tried.

## Wide inputs

In TPC-H query 2, the gateway fetched all 100,000 suppliers with their text as a sample, discarded them as too large, and scanned them again. An input with over
8 MiB of estimated text that no join condition reads is now sampled without that text, and stays on the workers.

On tables of the same shape at scale factor 10, on a busy machine, sampling ended after 50 ms and not 115 ms, in one trace each. Whole queries took
237 to 310 ms before and 246 to 306 ms after, and 281 to 392 and 231 to 377 ms of CPU, so the noise exceeded the gain. Seven steps still run one after
another, and three of them scan `partsupp`. Untried: evaluating the build sides of a chain of joins at once, and keeping the subquery's outer rows.

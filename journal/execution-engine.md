# The execution engine

## Problem

A query must give PostgreSQL's answers, repeat them row for row at one cut, and cost little enough that 2,400 of them run
each second. Its partial aggregates must also be values that can be cached, merged and subtracted.

## Why our own executor

A throwaway experiment compared the options on 8 shared vCPUs of an AMD EPYC. Its medians varied by up to 2.5x between
runs, so only the large ratios count.

| Option | Finding |
| --- | --- |
| Calcite's runtime | Wrong answers without an error: `avg` of 1 and 2 is 1, integer overflow wraps, and timestamps 1 microsecond apart are equal. Code generation adds 6 to 11 ms a query, which is 14 to 27 cores at our rate. |
| Trino 483 in process | 163 queries/s on 8 cores for a 25-row aggregate, with test-server defaults and still warming up. 354 jars. |
| DuckDB 1.5.6, as a yardstick | 43 to 369M rows/s a core for a filtered sum per channel, 214 to 246M per store, 8 to 10M per customer. |
| Plain Java loops | 271 to 422M, 214 to 307M and 13 to 27M; with selection vectors, array indexing and prefetching, 391 to 712M, 445 to 1,072M and 42 to 52M. These had no NULLs, no interpreter and 64-bit sums. |

Plain loops were as fast as DuckDB, so we wrote a vectorized interpreter with no code generation. The targets per core
were 300M, 200M and 30M rows/s.

## Decisions

**Pipelines with lazy outputs.** A plan node becomes pipelines: a source, filters and joins, and output expressions that
are inlined rather than computed. Only an aggregation, a limit, a join's build side or the end of the plan runs them.
Column pruning, aggregation through `UNION ALL` and top-N on workers follow from that, without rewrite rules. The cost is
that an expression that is used twice is evaluated twice; one that grows beyond a million nodes is refused (54001).

**Order is data.** Each pipeline carries the expressions of a total order: time and row identity for a scan, the keys for
groups, and the left order followed by the right for a join. Workers can then reply in any order, and an aggregation never
reads the order columns. The order of a join does not depend on which side is built, because row estimates can differ
between two runs at one cut. `random()` does depend on it, so a plan that calls it ignores the estimates of tables.

**One join operator.** The build side is sorted by key and lower bound, with a running maximum of the upper bounds. That
answers equality, ranges, both at once and cross products. When the preserved side of an outer join is the small one
(`holidays LEFT JOIN events`), no worker knows which of its rows are unmatched, so a second pass counts the matches. This
reads the pruned files twice, but keeps a fragment's reply free of side state.

**Bounds by inverting expressions.** A range of `date_trunc('hour', t AT TIME ZONE z)` is mapped back to `t` one function
at a time, for each row of the calendar. Zone offsets are sampled from the SQL function itself, two days either side, so
the bounds cannot disagree with it. Near a change of offset they widen by the change.

**Keys are indexed per column.** Each key column maps to dense IDs (an array while the range is small or dense, otherwise
linear probing; a dictionary entry is hashed once), and pairs of IDs are indexed in the same way. No key is serialized. Two
columns of high cardinality need three tables where a row-wise table needs one.

**Exact states.** Integer and narrow decimal sums have 128 bits, and the high word is touched only on overflow.
Floating-point sums are fixed-point numbers whose limbs span only the exponents seen; a full-range accumulator would take
over 500 bytes a group. So a sum or variance of floats can differ from PostgreSQL's in its last digits, since PostgreSQL
rounds at each row. HyperLogLog (2^14 registers; exact up to 512 values) and the percentile histogram (error below 1/128)
are functions of their input multiset.

**DISTINCT and exact percentiles group by their argument**, in a concurrent pass for each different argument. They need no
state format of their own, at the price of one scan for each argument.

## Measured rates

One thread of a 32-vCPU AMD EPYC, shared and at a load average of 25 to 39; Temurin 25, G1. 40M rows in memory pass through
`FragmentExecutor`, including `finish`. Each range covers the warm passes of one to four JVM runs of a throwaway driver,
not JMH. The first pass of a JVM was up to 8x slower.

| Fragment | M rows/s | Target |
| --- | --- | --- |
| Count and sum per channel, of the 5% that are refunds | 182 to 606, mostly above 400 | 300 |
| Sum per store (2,000, Zipf) | 145 to 332, mostly above 225 | 200 |
| Sum per customer (5M groups, uniform) | 11 to 24 | 30: missed |
| Sum per store and channel | 136 to 189 | |
| `approx_count_distinct` per channel | 60 to 102 | |
| Floating-point sum per store | 32 to 55 | |
| Range join to 80 rows, then a sum | 33 to 54 | |
| Equality join to 2,000 rows, then a sum | 86 to 158 | |
| Top 10 | 327 to 426 | |

Creating a `GroupTable`, merging 60 partials of 4 groups and finishing takes 10 microseconds.

- A separate probe loop for unique keys took the equality join from 12 to 77M (median 53M) to the figure above (median
  116M), in three alternating runs.
- A wrong guess: that the customer sum waits for misses in the directly indexed array. Prefetching 256 of its slots ahead
  changed the median from 16.5M to 18M, which is within the noise, so it was not kept. The hash table does prefetch; that was
  taken over from the experiment and not measured again. A profile puts 38% of the time in the random access to the sums and 21% in the
  hash table's loads; partitioning the rows by key first is untried.

## Limits

- The first version had no exchange and no spill; see [hash-exchange.md](hash-exchange.md). A result is sorted whole before its first row is sent.
- Joins run in the order written, so listing two unrelated tables before the table that connects them builds their product.
- A condition with neither an equality nor a range among its conjuncts is tested on every pair.
- `jsonb` values are grouped and ordered by their text.

# Aggregate states that subtract

## Problem

An incremental view adds the states of new rows and subtracts those of expired and superseded rows, and must then give a scan's
result exactly. Only counts, narrow sums and integer extrema could be subtracted. Extrema, sketches, a numeric sum's scale, an
infinite float and the representative of a key (1.0 or 1.00) all remember removed rows.

## Decisions

Every state counts what it would otherwise remember. States by time slice would not work on keyed tables, and were not built.

| State | What is counted | Unknown when |
| --- | --- | --- |
| `min`, `max`, `bool_and`, `bool_or` | Each of the 32 to 63 best values, and all others together | Only the others remain |
| `approx_percentile` | The bins, and both extrema as above | An extremum is unknown |
| `approx_count_distinct` | Up to 1,536 hashes, then each pair of register and rank | At most 512 pairs remain |
| Sums and variances of unconstrained `numeric` | Each scale | Never |
| Float sums and variances | The infinities of each sign; NaN is one of each | Never |
| A key whose equal values can differ | Its forms, as a hidden minimum | As for `min` |

- **A hidden minimum instead of a hidden key.** A key that tells 1.0 from 1.00 would split groups and so prevent a top-N, and
  would need an expression for each type. A scan returns the least form, which is the minimum of the key.
- **The scales are part of the sum's accumulator.** A hidden `max(scale(x))` would evaluate `x` twice. With the scales apart, all values
  can be added at one scale as longs. That took a top-10 of 100,000 groups by `sum(coalesce(amount, 0))` from 30 ms to 0.23 ms.
- **A top-N reads the accumulator's array.** For an average it compares doubles with a tolerance, and then only the candidates exactly:
  0.32 ms instead of 35 ms. Other aggregates compute every group's result: 14 ms for `max`, and 128 ms for a float sum.
- **Unknown groups are expected.** The oldest time bucket of a sliding window loses rows and gains none, and `min(t)` loses its best
  values first. A state that loses all its values starts afresh, so subtracting a bucket's rows and then adding them repairs it.

## Measurements

These precede [aggregation-kernels.md](aggregation-kernels.md), which has the later cost of scans.

One thread's CPU time on a shared AMD EPYC host with a load average above 100, so a figure can be wrong by a factor of two. Each is the median of five
periods in one JVM, over a million uniformly random rows. The 30 and 35 ms above are wall times. A scan includes writing the states.
A delta adds and subtracts the states of 1,000 rows. Pairs are 1 group / 50 groups.

| Aggregate | Plain scan, ns a row | Counted scan, ns a row | Delta, µs | Original states, µs | KiB |
| --- | --- | --- | --- | --- | --- |
| `sum` of `numeric(22,2)` | 4 / 4 | 4 / 4 | 0.2 / 0.6 | 0.1 / 0.7 | 0 / 1 |
| `sum` of boxed `numeric` | 31 / 28 | 49 / 48 | 0.4 / 2.1 | 0.2 / 0.9 | 0 / 8 |
| `max`, random order | 3 / 5 | 6 / 16 | 0.6 / 12 | 0.1 / 0.7 | 1 / 53 |
| `max`, ascending | 4 / 7 | 16 / 22 | 1.1 / 28 | 0.1 / 0.7 | 1 / 55 |
| `approx_percentile` | 12 / 32 | 19 / 43 | 5.5 / 39 | 9 / 404 | 22 / 947 |
| `approx_count_distinct` | 12 / 23 | 21 / 166 | 22 / 32 | 3 / 299 | 368 / 10,409 |

With 100,000 groups of ten rows, a counted `max` takes 400 to 1,000 ns a row instead of under 20: each group is an object that keeps every value.

A wrong guess: the 166 ns looked like clustering in hash tables that are filled in one another's slot order. A seed for each table
and a lower load factor changed nothing. One such sketch alone takes 39 ns a row, so the cause is probably cache misses.

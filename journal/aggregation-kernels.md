# The cost of a panel for each row

## Problem

A company-wide panel evaluates each event when it enters its window and when it leaves, and the whole window at its first execution.
`sum(amount)` took 0.3 ns a row and `avg(amount / quantity)` 120 ns, so a few spellings decided how many panels fit a machine.

## Method

A harness, which was not kept, planned 118 aggregations from SQL. It ran each through `FragmentExecutor` over a million bit-packed, off-heap rows, sorted
by store, including compilation and the writing of states. One JVM first ran all of them, so that its type profiles were mixed.
Figures are one thread's CPU ns a row for the retractable form: the best of four passes, and then the median and the range of three
alternating JVMs. The host was a busy AMD EPYC with AVX-512 (32 hardware threads, load average above 100).

Forms at 10 ns or less went from 39 to 99, and those that allocate at most 2 bytes a row from 19 to 98. The geometric mean fell 5.1 times,
and that of a whole execution over 100 rows 1.5 times.

## Changes

Each row has a form that the change dominates. "Unpooled" is the new code with `SharedArrays.runScoped` allocating, so the last two columns differ by
the gain of pooling intermediate arrays: 1.46 times over all forms. Measures are grouped by five channels; keys and filters have `sum(amount)`.

| Change | Form | Before | Unpooled | After |
| --- | --- | --- | --- | --- |
| `DecimalDivision` | `avg(amount / quantity)` | 127 (112-141) | 15.7 | 11.7 (10.6-12.1) |
| `FractionKernels` | `avg(discount / amount * 100)` | 379 (347-434) | 24.9 | 17.5 (16.3-18.3) |
| A display scale for each unboxed row | `sum(coalesce(discount, 0))` | 63 (50-65) | 7.4 | 5.1 (4.8-5.3) |
| `ScaleCounts` | `sum(amount * quantity)` | 14.1 (10.8-15.3) | 2.3 | 1.6 (1.5-1.7) |
| Rounding and casts in `LongKernels` | `sum(round(amount * 1.07, 2))` | 70 (64-77) | 2.7 | 1.6 (1.4-1.7) |
| `RangeMoments` | `stddev(latency)` | 26.6 (26.5-27.2) | 7.8 | 5.5 (5.1-5.9) |
| States take a range of rows | `min(amount), max(amount)` | 16.7 (14.6-19.1) | 6.3 | 5.1 (4.5-5.3) |
| | `approx_percentile(amount, 0.9)` | 18.3 (16.2-18.4) | 10.9 | 7.6 (7.1-8.9) |
| `PendingValues` | `max(amount)` by 100,000 products | 149 (111-173) | 66 | 61 (55-83) |
| A CASE's conditions are filters | `sum(CASE WHEN kind = 'refund' THEN -amount ELSE amount END)` | 11.0 (9.6-13.0) | 2.8 | 1.5 (1.5-1.5) |
| OR unites filters | `region = 'r1' OR channel = 'web'` | 8.9 (8.1-9.6) | 1.8 | 1.0 (0.9-1.1) |
| NULL is a code; vectorized null flags | Nullable `coupon = 'a'` | 9.2 (8.8-9.6) | 1.8 | 0.8 (0.8-0.9) |
| `GroupKeys` | Key of two concatenated categories | 75 (71-85) | 2.6 | 1.8 (1.8-2.0) |
| | Key `date_trunc('hour', t)`, three hours in each block | 12.5 (12.2-12.8) | 3.2 | 2.5 (2.5-3.2) |
| More expressions have a granule | Key `to_char(t, 'HH24:MI')` | 142 (122-176) | 0.9 | 0.8 (0.6-1.0) |
| `RowGroups`: aggregation by code | `count(*)` by `kind` | 2.5 (2.4-2.5) | 1.0 | 0.7 (0.7-0.8) |
| That and `SimdSelections` | `kind = 'sale'`, count and sum by channel | 3.6 (3.3-3.8) | 2.0 | 1.4 (1.2-1.4) |

In one pair of runs, `SimdSelections` alone took the last form from 2.2 to 1.2. Its masked sums alone took a sum by channel from 1.1 to 1.0,
and one by four codes from 1.4 to 0.8. Unpacking and summing one column takes 0.3 ns, so three columns cannot take much less than 0.9.

## Decisions

- **The pool is a scoped value, not a parameter.** A parameter would change every kernel. A scope covers only a filter or one batch's
  aggregation, where nothing keeps a vector. `Vector.select` takes its pool explicitly, because constants cache what it returns.
- **Pools outlive queries.** A refresh reads a few batches, so a pool of its own would be allocated and used once. They are not thread-local, so that
  their number does not follow that of virtual threads.
- **Decimals share a scale, and each row has a display scale.** Arithmetic and comparisons then stay loops over longs. PostgreSQL gives a quotient
  16 or 20 decimal places, which exceed a long, so a second long holds 16 further digits. One value out of range sends its batch to `BigDecimal`.
- **Keys are evaluated on the first row of each combination of their inputs.** Those are real rows, so the errors stay the same.
- **Division is a dozen short loops.** Two scalar loops with a reciprocal took 21 ns; the JIT compiler vectorizes the short ones. AVX2 has no conversion
  between longs and doubles, and with `-XX:UseAVX=2` the same form took 29 ns beside 13 in one pair of runs.

## Wrong guesses

- Prefetching 256 states at a time did nothing for `max` by product (224 and 221 ns). Sorting 131,072 rows by group halved it.
- `GranuleEvaluator` excluded the last 256 µs of each granule, in case a quotient was rounded up. With 16 significant digits, that takes a
  distance below 0.5 µs. The real fault was elsewhere: `floor(epoch / -60)` changes just after a granule's start, and rows went to the wrong bucket.

## Still slow

| Form | ns a row | Cause |
| --- | --- | --- |
| Exact distinct counts, and percentiles by a category | 22 to 39 | Each pair is a group in a large hash table |
| Extrema, float sums, quotients and sketches by 2,000 to 100,000 groups | 36 to 61 | An object, or a boxed sum, for each group |
| A floating-point key, such as `floor(latency / 5) * 5` | 18 | Its hidden minimum evaluates it again |
| Arithmetic on a quotient | 13 to 18 | |

A quotient that is cast to a float, negated or multiplied by another quotient is still boxed, and so are the values of an unconstrained `numeric` column.

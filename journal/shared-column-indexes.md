# Indexes that all views share

## Problem

Each view decoded and tested every row of the segments that its step touched. A view that several dashboards share steps every 0.4 to 1 s, and a partition spans
0.55 s at 900,000 events/s, so most of what it decoded was outside its edge.

The figures come from one process with a cache, an in-memory log and the standard workload's panels, without holidays, lookups and tiering, and with windows of
a tenth of their length. It ran on an AMD EPYC with AVX2 at a load average of 30 to 125, so CPU times are inflated. Each is one run, by JFR's CPU-time samples.

| At 1M changes/s and 2,280 refreshes/s, before | Cores |
| --- | --- |
| Conjuncts, with their decoding | 1.27 |
| Aggregation | 0.98 |
| Time bounds and log positions | 0.85 |
| Decoding the selected rows, joins and the rest | 0.80 |
| All scans | 3.90 |

## Roofline

Views select each event about 112 times: once when it arrives and once when it leaves, for the company, its channel and its region in about 30 shapes, and for its store.
At 1.5 ns for decoding and adding a selected value from the cache, that is 170 ns an event. The budget is 500.

## Options

| Option | Verdict |
| --- | --- |
| Decoded columns that all views read | 8 bytes a value instead of 2, in a scan that already waits for memory. Not built. |
| A second copy of the edges, sorted by the small columns and then by time | Filters become ranges, but sorting costs 50 ns a row for each edge, and first executions gain nothing. Not built. |
| That order for the only copy | A store's view would read 20 runs of each segment instead of one. Not built. |
| A bitmap for each conjunct | Time bounds and thresholds never repeat. Not built. |
| A bit-sliced index for each column and block | Chosen. One structure serves times, thresholds and every value of a small column. |
| One state for each shape and segment, grouped by the small columns | One pass instead of three, but with 40 times the groups, and only for whole segments. Estimated at 1.5 times, and nothing for a top-N or a sketch. Not built. |

A column gets its index once it has been read two times, and once more for each 3 bits of its width, which is about what building it costs.

Three smaller changes came with it. Selections of up to 1,024 rows from many blocks are joined into one batch, for which segments share their sorted dictionaries.
A block without NULL is read without parsing a header. On AVX2, a table replaces the emulated `compress` that turns bits into row numbers.

## Result

At 500,000 changes/s and 1,140 refreshes/s, on 8 pinned cores. The four changes were not measured one by one.

| | Before | After | After, second run |
| --- | --- | --- | --- |
| Scans in the steady state, cores | 1.55 | 1.23 | 1.23 |
| Rows passed to operators, a second | 198M | 56M | 56M |
| The first 375 dashboards' first executions, with loading and compilation, core-seconds | 95 | 85 | 77 |
| The next 375, core-seconds | 14.4 | 13.0 | 11.4 |

The second run also compiled the kernels in the foreground. We had expected the scans to halve, and they lost a fifth. At 2,460 ns an event they are five times their budget.
The profile is now flat, and much of it is cache misses: aggregation 0.33 cores, tests and indexes 0.41, decoding 0.25. A selected row costs 22 ns in all.

What remains is to select each row less often. A view with a small state could keep what it added for each tenth of a second, and subtract that, which would halve the
selections. A join to a dimension by the cluster column could probe once for each run.
The indexes have since been rewritten, and [also aggregate](bit-sliced-cells.md).

# What a view's step costs, and taking it off the refresh

## Problem

At 1M events/s, a refresh of a panel without a store filter reads up to five seconds of new rows and as many at its trailing edge, while its client waits.
A quarter of the refreshes have no such filter, so they decide the p99 once the machine is busy.

## Method

A harness, which was not kept, ran one cache over an in-memory log with the benchmark's generators and its panels' SQL. It left out holidays, lookups, products and panels whose
nested time constants move. Windows of up to ten minutes were 12 to 28 s long, unless stated. The host was a virtual Xeon (32 cores) at load averages of 50 to 290, so only
CPU times and row counts mean something. Each figure is one run. async-profiler's `itimer` lost four fifths of the samples there; `ctimer` did not.

## Roofline

The standard workload at 500,000 changes/s and 900 refreshes/s, before:

| Panels | Refreshes/s | Cores | ns a selected row | Floor, by [the kernels](aggregation-kernels.md) |
| --- | --- | --- | --- | --- |
| Counts, sums and series of a region, a channel or the company | 133 | 0.36 | 12 | 1.5 |
| Their top-N | 52 | 0.31 | 46 | About 10, an estimate for two cache misses |
| Their sketches | 15 | 0.16 | 29 | 8 |
| Their keyed aggregates | 46 | 0.07 | 72 | 1.5 |
| A store's panels | 656 | 0.27 | 410 µs a refresh | 250 µs |
| Sum | 900 | 1.16 | 2,300 ns an event | 500 |

No class is more than a third. A store's refresh spends a quarter of its time scanning, a fifth compiling, and most of the rest finding its segments.
A wide one often needs only a part of a segment, and still tests all of its rows.

## Options

| Option | Verdict |
| --- | --- |
| One state for all literals of a small column | Not built. It saves two of three passes, but steps 14 times as often, and each step tests a whole partition of 500,000 rows. |
| All views step together, block by block | Not built. 3,000 wide views of the varied workload, ten times a second at 100 µs each, are 3 cores before any row. |
| [Rollups of segments](segment-rollups.md) | Built, and removed: they did not lower the CPU time. |
| Step a view whenever 5 ms of work have accumulated | Not built. Each step pays for a partial partition and merges its frequent groups again, 4 to 10 times a refresh. |
| Step it shortly before each of its last 16 intervals ends | Chosen. Dashboards are periodic, so a shared view's intervals repeat too. An abandoned view wastes one refresh. |

## Result

At 1M changes/s and 950 refreshes/s on 8 pinned cores, with early steps and the first rule for rollups together:

| Rows read while the client waits, on average | Before | After |
| --- | --- | --- |
| The company's top-N | 1,052,000 | 101,000 |
| The company's sketches | 2,014,000 | 144,000 |
| All refreshes | 108,000 | 26,000 |
| Cores for views | 1.73 | 1.59 |

Rollups do not apply to sketches, or to a top-N by product. The p99 fell from 827 to 68 ms, but other work had saturated the cores in the first run, so that is no result.
In the varied workload at 400,000 changes/s the two changes took the wide panels from 1.41 to 1.56 cores. Early steps were not timed alone.

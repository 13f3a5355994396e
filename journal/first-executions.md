# First executions that read fewer rows

## Problem

At 1M changes/s on 32 Xeon cores, a [cold start](cold-start.md) of the standard workload had three phases in one run. The workers used about 23 cores throughout.

| Seconds | What panels waited for | Answers a second |
| --- | --- | --- |
| 0 to 22 | The window's load; every connection held a panel that needed it | Under 50 |
| 22 to 47 | First executions of a region, a channel or the company, which held the connections | 250 to 1,000 |
| 47 to 65 | The backlog, at the rate of the spare cores | About 5,400, with those that timed out |

Scans of segments took 192 core-seconds by second 38, when they were not finished. Over a quarter of that built bit slices: the window's slices do not fit in their budget, so each pass evicted them before the next.

The client serves its newest panel first, so panels fail at the full rate from second 30 until the backlog is gone. Answering cheap panels first would change which ones wait, but not when that ends. Only less work does.

An instrumented run on 9 cores (120,000 changes/s, 900 queries/s) counted one worker's rows. First executions read about 800M. The backlog's steps backwards read about 70M, and no view was computed twice on that worker.
So we left the backlog's steps alone. Fifteen first requests were answered `CHANGES_UNAVAILABLE` after the load, and became scans.

## Method

A harness, which was not kept, planned a workload's panels over `events` from their SQL, and ran a sample of their first executions through `DeltaScans` on real segments of 500,000 rows.
Figures are thread CPU time in a second round, scaled to a window of 540M rows and to all views. That scaling overstates each view's fixed costs. The variants of a row ran at the same time on a Xeon with AVX-512,
at load averages of 100 to 250. **Equal work differed by up to 15%.** A hash of all results was equal wherever the variants sampled the same views.

Before these changes, counts and sums of wide views were about 42% of the standard workload's first executions, top products 27%, single stores 16% and sketches 11%; that run lacked the joins.

## Roofline

A pass over bit slices that must be built costs about 1.2 ns a candidate row. Each shape makes seven: one for the company, one for all regions, and one for each channel. For 24 shapes that is 110 core-seconds.
One pass that adds each row to an array of cells should cost 2.5 to 4 ns a row, and a few such passes serve every shape and literal. A profile on the busy machine had about 7, with the compiler's warm-up.

## Rollups, the second time

[The first rollups](segment-rollups.md) gained nothing. These differ in their constants:

| | Then | Now |
| --- | --- | --- |
| Building | About 10 ns a row for each pair of dimensions and measure | Scatters of packed values, for up to three sums at once |
| Cells | Up to a ninth of the rows, read through the view's operators | Up to 4,096 and 1/32 of the rows. They are added up into the view's own few cells first. |
| Dimensions | The table's popular columns | Those of the read, the columns whose literals vary, and those of the costliest earlier misses |
| Builds for each segment | About 60 in the varied workload | 2.4 in the standard workload, and 8.5 for the varied one's wide views |

A rollup has only stored values and their sums. No expression, time zone or policy takes part in building it, and a view evaluates only the cells that its filters admit. It shares the budget of the slices, of which it may
take half, and took 0.1 GB (standard) and 0.4 GB (varied) for a full window.

| Core-seconds | With | Without |
| --- | --- | --- |
| Standard, all views; seeds 21, 22, 23 | 117, 142, 147 | 164, 203, 197 |
| Varied, wide sums and joins; seeds 31, 32, 33 | 367, 556, 455 | 459, 676, 515 |
| Steps of wide sums, in cores; standard, seed 13 | 0.37 to 0.40 | 0.36 to 0.39 |
| The same, varied | 1.62 to 1.78 | 1.70 to 1.99 |

With only a sixth of the varied views, the builds are shared by too few: 1,044, 967 and 708 with them, against 920, 1,083 and 715. (Seed 23 sampled different views, because of a race in the harness.)
On a cluster with 250 dashboards, builds were 6% of the steady scans, which is probably a small loss.

## Slices that stay

At the limit, a column now displaces only slices that were idle during its own three reads. An edge passes that test, and a pass over the whole window does not.

| Core-seconds | With | Without |
| --- | --- | --- |
| Standard; seeds 21, 22, 23 | 117, 142, 147 | 119, 146, 149 |
| Varied, wide sums and joins; seeds 31, 32, 33 | 367, 556, 455 | 399, 559, 500 |

That is within the noise. In one profiled pair, building slices fell from 16% to 12% of the scans, and the bytes allocated in a round from 1.5 to 0.9 GB.

## Counting equal rows

A percentile or a quotient has no cells, but `amount` has only 50,000 values. A long scan counts the rows of each combination of the columns that its executor reads, and evaluates the distinct ones.
Horner's method over the bits of the counts needs only the merging of states, so no aggregate got a weighted form. Only rows that occur are evaluated, by the view's own stages.

| Core-seconds; seeds 31, 32, 33 | With | Without |
| --- | --- | --- |
| Standard, wide percentiles and maximums | 6.9, 7.7, 6.4 | 13.1, 15.1, 12.8 |
| Varied, wide sums, extrema and percentiles | 463, 601, 580 | 486, 594, 625 |

**We had expected a quarter of the varied workload's time, and got about 4%, which is within the noise.** Its quotients fell from 4.5 to 1.8 s in the sample that we tuned on, and not at all in these three.
We suspect that their keys and `LIKE` filters take them past 2M combinations, or that they select too few rows. The first version also counted plain sums and sparse selections, and lost up to 64% on single views.

## Not built, or dropped

| Option | Why |
| --- | --- |
| One pass for the queued first executions of a shape | The first 1,024 panels have about three top-N or sketch views for each shape and worker, mostly of disjoint regions. The others arrive one by one. |
| A view grouped by region and channel, from which the literals start | Estimated at 30 core-seconds. Top products would have 4M groups, each literal would step it, and one literal's error would reach the others. |
| The store as a dimension of rollups | About 22,000 cells a segment. By our estimate, building them costs over half of what joins and top stores would save. |
| Counting a step's misses at an eighth, so that edges get fewer rollups | No difference in either workload's steps |

## On a cluster

One pair ran on 9 cores at 150,000 changes/s and 1,200 queries/s, with seed 5309: 18,179 of 90,000 panels failed with the three changes, and 62,258 without. **It does not measure them.**
In the second, two scalar loops took 44 core-seconds before the first executions began, probably because they had not been compiled. Neither run had a wrong answer among 16 and 17.

## What stands in the way

- Nothing is answered until the window is loaded. The collector took 13 to 20% of the workers' time in the profiles of that phase, mostly in copying arrays.
- Sketches, top products and joins to the stores still make three passes for each shape.
- Thresholds on the amount still test every candidate row.
- Cubes took about 45 core-seconds. They compute the next hour of each holiday during the cold start, at the priority of loads.

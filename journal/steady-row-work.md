# What a worker spends on each row in the steady state

## Problem

At 1M changes/s and 2,400 panels/s, the two workers used 17.5 of 32 Xeon cores (commit d16478f5, standard workload). We had assumed 4 for the analysts; they take 7, and since they run in a closed loop, faster kernels do not lower that.
The other 10.4 cores, by async-profiler over 35 s:

| Work | Share | ns an event | Budget |
| --- | --- | --- | --- |
| Views' steps, with their planning | 32% | 3,300 | 500 |
| Previous versions of keyed rows | 11% | 590 in each group | With the next two, 400 |
| Writing segments: as changes, merged, and as partitions | 11% | 570 in each group | |
| Appending to the tails | 5% | 260 in each group | |
| Garbage collection, also of the analysts' garbage | 8% | | |
| Messages, scheduling, views' states and the rest | 33% | | |

No method had more than 2%. Most of the hot ones wait for a chain of dependent cache misses.

## Roofline

- **A store's step** needs one or two cache lines of each column in each segment. Overlapped, that is about 0.1 µs a segment. It took a chain of about five misses for each condition and each column.
- **A previous version** is one key search and about 20 bytes, so a few misses. Each of 12 columns had a directory, a header, a dictionary and a value, and a version took about 13 µs, at an estimated 35,000 a second.
- **Writing a row** is one scattered store and one packed value for each of 14 columns, about 15 ns. It took 45 to 80.

## Method

The host was shared, at load averages of 120 to 200. Each pair of JVMs ran at the same time, and figures are thread CPU time. **Pairs of nearly equal code differed by up to 20%**, so smaller gains are not shown. Three harnesses were not kept:

- *Steps* planned a workload's panels over `events` from their SQL, and ran 4 s of their steps on real segments at 900,000 events/s, without late rows. Both sides' results had the same hash.
- *Runs* scanned 60 partitions of 500,000 rows and their late rows for some stores.
- *Writes* wrote segments of 14 columns.

## Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| **Runs of many segments are one batch** (`RunScanner`, 4d372160) | Steps of stores, standard, cores | 0.20, 0.23, 0.25 | 0.20, 0.16, 0.17 |
| | Steps of one or several stores, varied, cores | 0.96 | 0.73 |
| | First execution of one store, µs | 361, 358 | 272, 235 |
| | Of 17 consecutive stores | 2,558, 2,019 | 1,657, 1,912 |
| | Of a list of 9 stores | 3,547, 3,250 | 1,691, 1,934 |
| | The three on disk, in the page cache | 1,648; 14,546; 10,884 | 917; 7,274; 5,006 |
| **Ints and bytes instead of longs, and vector packing** (`NarrowPacker`, f3b6db0c) | A commit of 5,600 rows, ns a row | 46, 50, 49 | 26, 43, 62 |
| | One of 400 rows | 168, 142, 127 | 90, 117, 108 |
| | A merge of 180,000 | 61, 71, 61 | 38, 43, 43 |
| | A fold of 1.8M | 70, 69, 80 | 41, 42, 56 |
| **A window whose end moves reads new changes once** (5e7451df) | Only the 16 newest commits of a store's step, µs | 34, 34, 30, 27 | 15, 21, 14, 19 |
| | Of a channel's step, which can then use [rollups](segment-rollups.md), here without building them | 351, 584, 294, 249 | 22, 25, 31, 31 |
| **A sketch writes its cells without a branch** (2a33dcae) | Steps of wide distinct counts, cores | 0.36, 0.18, 0.23, 0.18 | 0.32, 0.20, 0.20, 0.17 |
| | Their garbage, MB/s | 200, 111, 115, 113 | 152, 89, 94, 85 |
| **Smaller buffers for cells** (11bd3548) | Garbage of wide sums, MB/s | 80, 86, 86 | 61, 65, 67 |

`RunScanner` unpacks whole runs before it tests a row, one column of up to 256 runs at a time, so their misses overlap. Block headers are now on the heap, at 16 bytes for each block and column, so a segment on disk reads only a run's pages.

**Previous versions in archive files are packed row by row** (`PackedRows`, d72fc387), and a file's indexes are found with one lookup (0d958b3b, 516aa4cc). These were not measured apart. A copy is built again when a column is added.
Its frames cover a row group instead of a block, so ascending columns take up to 4 more bits a row. Floats and long text keep a copy for each column.

On real processes, with `bench dashboards --fill import --scale 0.02 --change-rate 150000 --query-rate 400 --analysts 0 --warm-up 75s --duration 25s` on 9 cores, the profiles of both workers had these cores. "After" includes other changes of the same day, and all 64 checked answers were right.

| Seeds 4802 and 4803 | d16478f5 | After |
| --- | --- | --- |
| Previous versions in files | 0.21, 0.16 | 0.12, 0.11 |
| Writing segments | 0.29, 0.32 | 0.22, 0.25 |
| Scans of segments | 0.38, 0.44 | 0.36, 0.40 |
| Tails, and the versions in them | 0.20, 0.21 | 0.19, 0.19 |
| The workers | 2.25, 2.23 | 1.90, 1.99 |
| p99 in ms | 44, 61 | 58, 39 |

## What failed

Ratios are the time after to the time before.

| Attempt | Result |
| --- | --- |
| Packing two ints at a time without a branch, in scalar code | No gain for the writer as a whole: packing was then 15% of it. Two byte shuffles for each vector replaced it. |
| Joining the runs of columns with NULLs, by decoding each block (ac14b5ba) | 0.7 to 1.1, and one run 1.7. Opening a block costs what the executor's call did. Removed; it needs null bits beside packed values. |
| Listing sparse bitmaps without branches, and filling row ranges by words (11bd3548) | 0.8 to 1.2 for wide sums in six pairs. Removed. |
| Taking each interval's rows out of the bitmap, so that cells test one bound | 1.03 to 1.06. These passes wait for memory, not for arithmetic. |
| 11 slices for the time instead of 8 | 0.94 to 1.13, like [12 before](bit-sliced-cells.md#what-failed) |
| Ordering a store's rows by channel, so that a channel's view skips lines of slices | 1.04 to 1.37. We infer that a large run's order by time matters more: a step's bounds then skip its lines. |

The last two first ran with a heap that made the harness drop the end of each segment. The differing hashes showed that, and both were repeated.

Commit 11bd3548 also took the overflow checks of exact arithmetic, 6% of the varied steps, to a vector kernel. With the changes around it, the varied workload's wide steps went from 2.26 to 2.09 cores in one pair.

## What stands in the way

These changes do not halve the workers' time. In the harness, steps still cost about 1,100 ns an event in the standard workload, and about 5,000 in the varied one.

| Steps | Share | Cause |
| --- | --- | --- |
| Standard: top-N by product | Over a quarter | 42 ns a row. Each step builds, lists and copies two tables of up to 100,000 groups, which is also about 40% of the steps' garbage. |
| Standard: sketches | A fifth | 25 to 30 ns a row, and tables of about 100,000 cells for each group and step |
| Standard: sums of a channel, a region or the company | Over a quarter | A step is about as long as a partition, so it mostly reads parts of segments, which no rollup serves. |
| Varied: expressions and aggregates on rows | About half | Quotients, floats, extrema and joins, for each view by itself |

- A previous version in the tail is still read column by column. That was 7% of a worker at 3M changes/s with tiering paused. A second, row-wise copy would shorten the longest tail that fits.
- Each row is still written three times, and every partition of the window rewrites its late rows in each fold. Adopting merged changes as partitions would save one write, and nearly triple the segments of a first execution. Not built.
- At 150,000 changes/s, the reads of changes and their version lookups are a quarter of a worker, mostly in fixed costs for each commit, shard and text column.

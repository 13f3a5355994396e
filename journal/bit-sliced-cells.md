# Aggregating on bit slices

## Problem

View steps cost 2,300 ns an event in the standard workload, against a budget of 500, and four times that in the varied one. On real processes (varied, 100,000 changes/s, 600 queries/s),
the scans of segments were 45% of the workers' time near the end of the cold start. We had suspected fallback scans, unpacked states and checkpoints; apart from garbage collection, at 8%, no other cause exceeded 5%.
At 3M changes/s on groups of 8 workers, scans were 36%, and nearly half of that was testing rows, mostly the 21 slices of the time in partitions of which a step needs a part.

## Method

A harness, which was not kept, planned each workload's panels over `events` from their SQL, and ran five seconds of their steps through `DeltaScans` and a merge into the view. The segments were real:
change sets of 150,000 rows and partitions at the edges of the windows of 1, 2, 5 and 10 minutes, at 900,000 events/s, without late rows. Every dashboard refreshed each 5 s.
Figures are thread CPU time, on an AMD EPYC with AVX-512 at load averages of up to 130. Runs at different times differed by up to 20%, so each pair below ran at the same time, and counted the same rows.

## Roofline

The varied workload selects each event about 500 times. Nearly half of its time was in wide views with a few groups, at 8 to 12 ns a selected row, which decode, select and add one row at a time.
On bit slices, a block of 8,192 rows in the CPU cache takes:

| Kernel, ns a block | AVX-512 | AVX2 |
| --- | --- | --- |
| A range of 8 slices | 200 | 225 |
| One value of 3 slices | 80 | 140 |
| The sum of 16 slices under a bitmap | 150 | 520 |
| Building 8 slices from ints | 850 | 1,700 |

A filtered sum by five groups is then 0.2 to 0.5 ns a row, and reading its 3 bytes from memory about 0.3.

## Design

- **Cells.** `CellPlan` divides each column into intervals: single values, thresholds or buckets of time. In a cell, filters, joins and keys are constant, and arguments are linear. So
  `amount * quantity`, a `CASE`, an exchange rate and a threshold on the summed column itself need only the sums of stored columns.
- **Weighted rows.** A cell becomes its first value and the next two, with integer weights that reproduce its count, sum and sum of squares. They pass through the view's own expressions,
  so scales, NULLs and errors stay those of a scan. Weights may be negative, so their table never spills. Integer arithmetic can overflow for single rows, and does not count as linear.
- **A choice for each block,** between passes over slices and selected rows.
- **Eight slices for the time.** They decide all but one row in 200, which is read from the segment.
- **Slices for one use.** Building them is now cheap enough for a first read. Log positions and an `OR` of several columns are tested on them too.

## Result

Cores for steps at 900,000 events/s. "After" also has compiled fragments that outlive a step, which took the varied workload from 6.1 to 5.3 cores in separate runs of seed 8311, together with the new comparison kernel below.

| Seed | Standard, 8a3d83f7 | After | Varied, 8a3d83f7 | After |
| --- | --- | --- | --- | --- |
| 11 | 1.71 | 1.39 | 9.47 | 5.96 |
| 12 | 1.71 | 1.37 | 8.92 | 6.05 |
| 13 | 1.84 | 1.33 | 9.64 | 6.69 |

Cells and slices in place of [rollups](segment-rollups.md), without those fragments, took the varied workload from 7.7 to 6.1 cores and the standard one from 1.90 to 1.47, in one run each.
With AVX2 and the 340,000 events/s of one worker among eight, it was 1.03 to 0.91. A branch on each bit of a bound, in place of broadcasting it, then halved AVX2's comparison kernel.
Keeping the cells of a join that outputs no build column took the panels that join the stores from 0.35 to 0.25 cores. Finding a column's slices without a cache lookup, which was 1.7% of a worker at 3M changes/s, was within the noise here.

On real processes, with the load above on 8 cores and other changes included, the p99 was within 500 ms from 95 s on instead of 120 s. One run each; each checked 14 answers.

## What failed

We expected steps to halve. The sliced path takes about 1.3 ns a candidate row rather than 0.4. We suspect the cache misses with which each column of each block starts, and did not count them.

| Attempt | Result |
| --- | --- |
| Branch-free insertion into `LongIndex`'s array | Top-N took 19.4 ns a row, against 18.9. It waits for memory, not for branches. |
| Touching all parts of a coalesced batch before gathering them | Gathering was 6.2% of the steps, against 5.7%. |
| 12 slices for the time | No difference |
| Partitions of 180,000 rows | About 7% less with AVX2 and an eighth of the shards, relative to the unchanged merges, which is within the noise. Not adopted: first executions would open three times as many. |
| Cached slices of computed arguments | Not built: about 50 bytes a row at five edges for 13 s is 3 GB. |
| Keeping each step's delta until it leaves the window | Not built. It saves at most the trailing edge, about a third of the rows, only after a whole window has passed, and nothing for a step shorter than a partition. |

## What stands in the way

Steps still cost 1,500 ns an event in the standard workload and 6,600 to 7,400 in the varied one. The latter's 5.2 cores for seed 8311:

| Panels | Cores | ns a selected row | Cause |
| --- | --- | --- | --- |
| Grouped by product or customer: top-N, product joins, exact distinct counts | 1.7 | 19 to 53 | Three or more random accesses a row, and a delta with one group for each 6 to 11 rows |
| One store or a few | 1.2 | 52 | About 43 segments a step, with a miss for each header and each run |
| Served by cells | 1.0 | 3 to 7 | Sparse selections take the rows; probably memory latency |
| A threshold on a product of columns | 0.5 | 9 | It is no interval of one column |
| Quotients, floats and extrema | 0.4 | 7 to 16 | They are not linear |
| Joins to the stores, sketches and other keys | 0.5 | 8 to 18 | The store has too many values for cells |

A column that has a NULL in a segment is not packed, so that segment is read by rows.

# Rollups of segments

## Problem

Panels of a region, a channel or the company aggregate the same rows by the same few small columns, each for itself. [The method](early-steps.md#method) is that of the early steps.

## Design

A rollup has one cell for each combination of a segment's small columns, and gets a measure, such as `sum(amount)`, on demand. A view's own filters, joins and keys then run on the cells.
We expected a fifth of the standard workload's scans to go, two fifths of the varied one's, and most of a cold start's.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Dimensions | Those needed, and the table's popular ones up to a ninth of the rows | Only those needed: nearly each shape would have its own. Up to a third: 0.60 cores of building against 0.52. |
| Time | None; a series uses a segment that lies within one of its buckets | Slices of a segment: the rows at a bound would still need a pass over the whole index. |
| When to compute a measure | Once scans have cost as much, by their selected rows, or at once if it paid on the previous segments | By candidate rows (commit c296df2f): a maximum over 8% of the rows built cells from all. |
| Extrema | Counted states | A summary's plain maximum: the view would know only one value. Sharing that input form by accident failed every wide minimum and maximum until c566a234. |

## Result

**They have not shown a gain in CPU time.** Each pair ran at the same time, without early steps, and only with the wide panels.

| | Rows and cells read, without | With | CPU, without | With |
| --- | --- | --- | --- | --- |
| Standard, 800,000 changes/s, first rule | 80M/s | 55M/s | 1.26 cores | 1.34 |
| The same, final rule | 80M/s | 54M/s | 1.09 | 1.08 |
| Varied, 700,000 changes/s | 310M/s | 213M/s | 4.07 | 4.07 |
| Standard, first executions over 24M rows | 1,110M | 780M | 18.2 s | 19.1 |
| Only its windows and series | 750M | 310M | 9.1 s | 9.1 |
| Varied, first executions | 6,830M | 5,540M | 63.7 s | 65.8 |

Reading cells is cheap, but the varied workload computes about 60 pairs of dimensions and measure, at about 10 ns a row against 5 for a scan. Only 28% of its scans' time is in
panels that rollups can serve. Thresholds on the amount are 23%, keys with many values 11%, and the store as a dimension 10%. In the standard workload, half of the time is in parts of segments.

The first executions ran in new JVMs on starved cores, where compilation took longer than the scans in the standard pair. So they do not show what half of the rows is worth over a window of 540M.

## Removal

At 1M changes/s on 32 AMD EPYC cores, in alternating runs of commit 8a3d83f7 with and without them, they shortened no cold start. A third run with them timed out on a contended host.

| | With | Without |
| --- | --- | --- |
| Panels failed in the cold start, of 324,000 | 130,752; 111,072 | 111,238; 106,697; 97,232 |
| Seconds until the p99 stayed within 500 ms | 70; 90 | 80; 85; 75 |
| p99 in ms | 141; 121 | 105; 150; 62 |
| Workers' cores, with the analysts | 17.0; 16.6 | 16.8; 16.8; 16.8 |

Building them was a fifth of the varied workload's steps. Commit 1f80b0eb replaced them with [cells on bit slices](bit-sliced-cells.md), which also serve thresholds and parts of segments.

[Smaller rollups](first-executions.md#rollups-the-second-time), which are cheaper to build and to read, came later.

## Further options

- An amount's interval among the thresholds in use as a dimension, which would serve half of the threshold panels.
- Dictionary columns as dimensions before any panel has used them. One run had 7.3 s in place of 9.1, but read more rows, so it is not adopted.

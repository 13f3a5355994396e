# History for many shapes

## Problem

The varied workload never finished its cold start, even at 480 queries/s and 100,000 changes/s without analysts: after 275 s, nine in ten panels
still timed out. We suspected the states for each product, the exact distinct counts and the latest rows. None was the cause. Half of the workers' CPU
went to scans for cubes and first executions. About 30% of the grammar's 1,600 shapes reach dense history, and each cube aggregates every row of it.

All figures here are single runs on 14 cores of a busy machine, with 240M rows of history. [Performance](../docs/performance.md) has those of idle machines.

## Options

| Option | Estimate for 480 shapes over 240M rows | Result |
| --- | --- | --- |
| A cube for each shape | 1,700 core-seconds | The state before |
| A shared pass that sorts each part, runs all waiting views and discards it | 15 core-seconds a pass | Not built: seven new literals a second would keep passes running for ever |
| One wide cube over the columns with few values | At most twice as fast for the unselective panels | Not built: a third of the panels have thresholds on amounts |
| Sorted segments in mapped files | One load; a store's panel then reads its own rows | **Chosen** |

With segments on disk, the same run served 97% of the panels after about 110 s. The rest were company-wide panels with slow expressions, which
[the kernels](aggregation-kernels.md) addressed. With those and the changes below, 720 queries/s with two analysts had no failure from 100 s on, and p99s of 55 to 234 ms
in 5 s intervals.

## Details

- Only the cube owner's group loads the rows. They serve first executions, so a second copy would not shorten a failover of existing views.
- The threshold of 32 shapes is an estimate. It keeps a few shapes on cubes, which can be computed ahead of the hour.
- We first kept cubes for unselective holiday panels. They queued behind analysts in the scan pool, and 2% of the panels timed out for minutes. They now read the disk too.
- A company-wide query's first execution still scans, because it cannot be told from an analyst's.

## Found on the way

- **A calendar join with `now()` in its condition was a new view at every refresh**, in the standard workload too, where a cube had hidden the cost. The new
  `new_view_calls` column showed it: 220 of 223 calls. `PrecomputedBounds` turns the condition's times into build columns. In 20 s, views from the disk
  fell from 664 to 99, at 900 and 720 queries/s.
- Deltas evaluated `now() - t < x` and `AT TIME ZONE` on rows that were already selected by their time. They now omit such conditions. This was not timed alone.
- The gateway hashed a dimension's text once for each product, which was about 8% of its CPU. A cached join side now gets a dictionary without duplicates. This was not timed alone.
- A sparse edge was loaded every 10 s. Its loads now cover up to a day. This was not timed alone.

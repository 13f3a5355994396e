# Summaries on dense history

## Problem

Summaries had been tested for their answers, but never timed. The aim is that a panel over history starts for a new store within 250 ms, also after a restart, whatever the number of rows.
`bench new-literals --change-rate 600` measures that on 366M rows, of which a holiday panel reads 155M.

The figures are single runs on 8 Xeon cores that other work shared, at load averages of 60 to 280. They show large effects only, and profiles decided the rest.

## The first version

| Finding | Cause | Change |
| --- | --- | --- |
| After 117 s, one of the holiday panels' summaries was incomplete and one was missing. After a restart their cubes read 1.7 GB, and the p99 was 12 s. | One summary was backfilled at a time. A thread waited 20 ms for each row group, and all waited for the slowest file. | Waiting requests share a scan, files are fetched ahead, and compaction waits for the backfill's end. All were covered after 70 s, of which cubes took the cores for 30. A restart then read 0.17 GB. |
| The same panels got four or five overlapping summaries. | A gateway asked only once a view had started, which took up to 30 s, in the order of the cubes. A query that timed out never asked. | It asks before the first execution, and requests gather for 1.5 s. They now get two. |
| A summary by store, kind and channel was refused, with 1.5% cells. | The sample was two files, whatever part of a bucket they held. At the peak rate a file has 1% of a minute. | The frequencies of a sample's keys are extrapolated to the rows of a bucket, which the files' row counts give. |
| Holiday hours got minute cells that nothing read. | The shortest affordable bucket was always chosen. | A request states whether hours serve all of its times. |
| Three quarters of a cell scan tested the time, before the store. | The filter for the buckets came first. | It follows the query's own filters. |
| Then half of a worker's time, apart from JIT compilation, decoded and compiled that filter: 570 of 1,100 samples, beside 95 for the scan. | It was a `CASE` with 160 branches, and the compiler examines each subtree again. | The ranges are one constant of one function. |

## The order of cells

A store's holiday panel needs at most 1,600 of 2.3M cells. In order of time it opened a file for each holiday, and tested every cell.

| Order | Result |
| --- | --- |
| By time, and by store within a bucket | Built, for the last eight days. It skips blocks, but still opens a row group for each few hours. A cell went from 8.4 to 7.3 bytes. |
| Each file by store, over many days | **Chosen for old times.** The 162 holiday hours are 14 files instead of 150, and a panel reads one row group of half of them. |
| All files by store | Not built. Merging streams by time, and the last hour of a day's minute cells would be spread over all of its files. |

The column is the integer dimension with the most values. Text dimensions are not sorted, because blocks have bounds only for integers.

## The cost to tiering

One round had been measured at 580 ns a row, and we took that for the cost of reading the written files back. **That guess was wrong:** it was the JIT compiler, which the process's CPU time included.
A profile of four rounds has 70 ns a row, of which decoding is 20, assigning groups 21 and writing cells 10. So computing cells in the writers would save about a third, and was not built.

`SummaryBenchmark` now omits the compiler's threads. For 40,000 cells a minute and 1% late rows, five rounds of 13.5M rows took 92 to 136 ns a row with the object store and garbage collection, and 0.08 to 0.12 bytes.
Two of them compacted, for another 45 and 52 ns. Late rows make nearly all of those cells.

| Budget | Choice | Rejected |
| --- | --- | --- |
| CPU | A model from the columns, measures and cells of a file, checked when a summary is to cover new rows. At the peak rate it admits one summary of about three dimensions. | Measuring rounds, which would drop summaries while the JIT compiler warms up or the host is busy |
| Bytes | The files' actual sizes, checked before each step | The estimate alone, which a table sorted by a dimension misleads |
| Sparse times | A request is refused as a whole once a step has too many cells. Requests of very different lengths are kept apart, so that an analyst's sparse years do not take the holidays with them. | Covering only dense hours. Nights would split the coverage into thousands of ranges, and no day bucket would be whole. |

With six years of pages, which list 109,000 files, 500 commits kept the index at 127 to 129 entries. A round and its maintenance took 241 ms in the first hundred, and then 119 to 162 ms.

## When a query gets one

We wanted `summary.min-rows` to be 20M, so that every restart gains. `bench dashboards --history dense --change-rate 600 --query-rate 600` spoke against that, in runs whose load averages differed too much to prove it:

| Holiday panels start from | Panels that failed in the cold start | p99 of the 5 s in which the hour changes |
| --- | --- | --- |
| Cubes, with no summary | 0 | Not measured: the host stalled |
| Cubes, beside the first version's backfill | 2,467 | 23 ms |
| Summaries, in part | 5,176 | 115 ms |
| Summaries, with the ranges as one constant | 15,636 | 227 ms |

A backfill takes cores from the cubes that the first panels wait for. At the change of the hour all holiday panels start at once: a cube has been computed ahead and is read on the refresh threads,
whereas cells are scanned by threads of the lowest priority, in part from the object store. So the default became 500M, where refilling cubes after a restart would exceed a panel's usual timeout
(155M rows took 12 s). Filling cubes from cells, or fetching the next hour's cells ahead, might give both gains; neither was tried.

### The threshold, measured

We then set the default to 20M. These are single runs of the same command at 330 changes a second, with one analyst, on 8 EPYC cores of their own:

| New holiday panels start from | Failed in the cold start | p99 within 500 ms from | p99 of the 5 s after the hour changes |
| --- | --- | --- | --- |
| Cubes, with no summary | 0 | 30 s | 53 ms |
| Cubes, beside a backfill (two runs) | 393 and 0 | 35 and 25 s | 53 and 42 ms |
| Cubes, and summaries once those are complete | 2,296 | 40 s | 86 ms |

The second row was meant to be the third. Its summaries reached the size limit, 5% of 3 GB, at 160 of the 162 holiday hours, and a panel needs all of its hours. So the limit is now at least 1 GiB.
A limit that stops a request just short of its end remains possible on a larger table.

That cost seemed small, and **the default was wrong for the main workload.** One pair of runs of `bench dashboards --scale 0.55 --change-rate 1000000 --fill import --warm-up 120s --duration 60s`, on 32 EPYC cores:

| `summary.min-rows` | Failed panels, with the cold start | p50, ms | p99, ms | Tiering cores | Slowest ad hoc query |
| --- | --- | --- | --- | --- | --- |
| 20M | 168,250 | 108 | 15,630 | 1.36 | 69 s |
| 500M | 135,752 | 19 | 211 | 0.83 | 9 s |

The first run had nearly recovered at 110 s, and stalled again at 115 s. It also followed the import, and its cores waited 39 s for their host, against 3 s. The cause was not profiled. One suspect is the start from a summary whose snapshot
precedes the retained changes: the gateway then scans the whole recent window for each panel. If so, a summary of more than 500M rows has the same effect at that rate.

The threshold is therefore ten times the rows of the last ten minutes, between 20M and 500M. That gives the measured better value at 3,300 changes a second or fewer, and at 1M.
It only interpolates between them, and no load run used the rule itself.

## After a restart

With summaries in place, only the first 5 s after a restart were slow. The figures are the p99 of `bench new-literals` after the restart, in single runs on 8 cores.

| Version | p99, ms | What it showed |
| --- | --- | --- |
| Before | 2,279 | The workers' compilers took 40% of their samples. |
| The gateway replays its recent queries for 3 s, and workers scan the cells of 128 restored views | 951 | The replay spent its time waiting for the workers' restore. Time series were slowest, since their first partial hour is raw rows. |
| The replay continues once the gateway is healthy, and workers also load those edges | 141 and 441 | |

The gateway's and the workers' shares of the gain were not separated. On 32 cores the p99 went from 605 and 635 ms to [those of the documentation](../docs/summaries.md#cost).
The benchmark begins once all nodes are healthy. In the local runs whose logs we read, one worker took 12 to 13 s for that, so the replay had ended; a client that connects earlier gains less.
Synthetic queries were rejected, because they would not load the panels' joins, time zones and join sides.

## Why cubes and the history on disk remain

They were to be deleted. But a summary is built from the same rows as a cube, later and on fewer threads, so it cannot serve dashboards that the cluster has never seen.
It also needs few cells, which excludes sparse history, thresholds on amounts, products and customers; and it has no sketches.
We measured their removal by making `ViewStarter.startFromCube` return nothing, with summaries from 20M rows, dense history at 330 changes a second, and 8 cores:

| Workload | Build | Failed in the cold start | p99, ms | Holiday p99, ms |
| --- | --- | --- | --- | --- |
| Standard, 600 queries/s | With them | 0 to 2,296, in three runs | 32 to 55 | 45 to 99 |
| | Without | 22,187 | 7,615 | 8,106 |
| Varied, 400 queries/s, seed 7741 | With them | 7,242 and 10,221 | 61 and 74 | 178 and 235 |
| | Without | 9,827 | 622 | 12,648 |

Both runs without them stalled for 8 to 12 s when the hour changed. They had the size limit of 64 MiB, which may have left their summaries incomplete, so the cold start is the firmer evidence for the standard workload.
A view whose history is covered stops computing its cube ahead, and the idle cube is then evicted.

## Coverage

`sonmar_worker_new_views_total` counts the new views that need long history, over a minute once the summaries had been built. That is not the share of all panels, since most read only recent rows.

| Workload | From summaries | From cubes or the disk | Summaries |
| --- | --- | --- | --- |
| Standard, seed 1, with the change of the hour | 443 | 0 | 3 |
| Varied, seed 7741 | 22 | 68 | 8, the limit; three covered only 17 hours |

The varied workload's 24% misses the aim of 55%. Which limit matters most was not examined.

## Not measured

- The larger size more than once. Its p99 of 149 ms is 2.3 times the smaller one's, at the same median; its cores waited 121 s for their host in a run of 239 s. It got one summary of four dimensions, with 42M cells, where the smaller size gets two of three.
- 10,000 commits with summaries. A run beside an import reached 2,000 in 450 s, with 134 entries in the index, so its plan of the holiday hours was not timed either.

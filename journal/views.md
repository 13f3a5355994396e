# Views instead of the aggregate cache

## Problem

[The aggregate cache](aggregate-cache.md) fed every new row to every shape, at about 2.6 µs a row. On 32 cores, with 2,400 queries/s, 4 analysts,
94M rows of history and a cache that was primed before the load began (one run each, at commit 859f47e):

| Changes/s | Options | p50 in ms | p99 | p99.9 | Priming |
| --- | --- | --- | --- | --- | --- |
| 200,000 | | 10 | 118 | 312 | 100 s |
| 200,000 | ZGC on the workers | 12 | 89 | 138 | 79 s |
| 400,000 | Workers of 28 GiB | 15 | 311 | 573 | 172 s |
| 1,000,000 | Workers of 28 GiB | | | | Unfinished after 7 minutes |

Its cost followed shapes times rows, whether or not a panel needed the rows. Keyed tables had a second mechanism, with few aggregates.

## Decision

Rows are sorted once, by the column that panels select, and each panel keeps its own answer. A refresh reads its own rows of the changes and of
the window's edges. [The architecture](../docs/architecture.md#views) describes it, and [performance](../docs/performance.md) has the current figures.

No commit has both designs. Commit b255cc8 has the old cache with the open-loop benchmark, and d4e8c3e replaces it. The steps of the
replacement were not measured one by one. Figures below are single runs on a machine with other load, unless stated.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Aggregates that do not subtract | [States that count values](retractable-aggregates.md) | Time slices for each view: a second mechanism, which does not serve deletes on keyed tables. |
| Second copy | One group steps a view, and sends its state every 12 s | Stepping both groups doubles the row work, which is the largest cost. After a failure, the first step is up to 12 s longer instead. |
| Layout | Partitions by time, and recent changes by log position | Segments by arrival alone: with 1% late rows, a window's edge would open every segment. |
| Columns | Those that views read, and cheap ones speculatively | Only those in use: each new shape would load the window again. |
| Long history | Cubes, or else one scan by the gateway | Segments: years do not fit in memory. |
| A first execution over history | A scan, unless several requests share the times | Always a view: a query that is never repeated would evict others, and could not spill. |
| Regions | Stores' runs are ordered by region within a segment (after bc5cfd5) | A second sorted copy doubles memory and writing. |

## Beside the aggregate cache

Alternating runs on an idle machine, at 200,000 changes/s with
`bench dashboards --fill import --scale 0.1 --change-rate 200000 --warm-up 110s --duration 40s --timeout 10s`:

| Seed | b255cc8: p99 | Failed, of 360,000 | Ad hoc queries | f329220: p99 | Failed | Ad hoc queries |
| --- | --- | --- | --- | --- | --- | --- |
| 301 | Infinite | 203,364 | 203 | 77 ms | 31,869 | 702 |
| 302 | 3,795 ms | 180,029 | 536 | 230 ms | 34,773 | 413 |
| 303 | Infinite | 210,768 | 10 | 161 ms | 45,936 | 475 |

This compares cold starts more than steady states: the old cache had not settled after the 110 s of warm-up. Its load generator also still served the oldest
query first, so a part of the gain is the client's.

In the search beside ClickHouse, commit 775efbe held 550 to 1,200 queries/s in six runs. Commit c79a338, with the changes from the read-ahead on
that the next section describes, held 1,178 to 1,666.

## At 1M events/s

The ten-minute window is 540M rows and about 11 GB of segments on each of two workers. The first runs never served the load. The causes, in the
order found:

1. Writing segments took 29% of the workers' CPU. Gathering rows in sorted order missed the cache for most rows. A counting sort that scatters each
   decoded batch takes 18 to 24%.
2. Page faults on native memory took about 10%. Local workers now ask glibc for huge pages.
3. A panel's timeout canceled the read of the log's changes that all other panels waited for, and the computation of its own view. Each retry began
   again. The read now has its own thread, and a view's start outlives its last waiter by 10 s.
4. The load generator gave connections to its oldest queries, which timed out at once and closed them. It now serves the newest first.

With these four, the load was served after 140 s, but p99 stayed at 1 to 4 s and then grew without limit. The guess was starved cube scans. Thread dumps
instead showed up to 2,107 threads blocked on one monitor: each view over history asked its cube to read ahead at every checkpoint, and first
executions queued behind them. They are 1% of all queries, so they set the p99. One view now reads ahead for all that share a cube and times, and
requests hold a shared lock. With that, reused decoding arrays and inline writing of new changes, restarted workers served the load after about 120 s, and
most 5 s intervals had a p99 of 0.3 to 1.2 s.

Two more causes of stalls were then removed together:

- Segments at their budget, with tails and uncollected garbage, exceeded the native limit by 1.5 to 2.4 GB. Tails spilled to disk while refreshes waited.
- Each tiering round took 5 to 6 cores for 5 s, and raised the p50 from about 60 to 200 ms or more. Its low thread priority had no effect, because Linux
  autogroups gave each node's session an equal share.

## What limited it at commit 66cf695

Three runs gave p99s of 485 ms, 5,599 ms and timeouts. The machine is saturated: about 19.5 cores for two workers, 3.7 for the gateway, 2 for the log, 1.7 for the load generator and 1.3 for tiering. A
worker's CPU in the steady state:

| Work | Share |
| --- | --- |
| Rows of refreshes and first executions | 27% |
| Scans for analysts and cubes, without their downloads | 20 to 24% |
| Garbage collection; young pauses of 25 to 35 ms, nearly three a second | 10% |
| Writing segments | 6% |
| Tails and keyed lookups | 6% |

Most waiting refreshes wait for the shared read of the changes, which passes through several threads on busy cores.

A cold start spends about 65 s loading segments, on both workers, while the JIT compiler takes a fifth of their CPU. Then each view without a store or region
reads the whole window: about 180 passes over 540M rows.

## The second pass

[Garbage and priorities](worker-latency.md), [the kernels](aggregation-kernels.md) and [history on disk](history-on-disk.md) have the changes. Together, in alternating runs
on an idle machine, with p99s in ms:

| Workload | Seed | 66cf695 | After |
| --- | --- | --- | --- |
| Standard at 1M changes/s, after 120 s; commit 7b88107 | 501, 502, 503 | Infinite, infinite, 17,482 | 356, 246, 2,322 |
| Varied at 200,000 changes/s, after 150 s; commit 3004c61 | 511, 512, 513 | 98% of the panels failed | 824, 17,629, 812; up to 0.5% failed |

Most of those failures were dimension joins. A scan is charged its elapsed time, so we guessed that a short scan of the products counted as long, and queued behind the
analysts'. Commit c17c726 charges CPU time instead, and was reverted. In alternating runs with seeds 521 to 523, it raised the p99 from 197, 168 and 137 to 325, 225 and 184,
and 194 dimension joins failed in one run, although 12 to 21% fewer panels failed in the cold start. The cause of the failures is unknown; those runs also have ad hoc queries of 15 to 80 s.

At 1M changes/s, a worker's steady state is then about 28% scans for analysts and cubes, 24% refreshes, 10 to 13% reading changes, 8% scheduling virtual threads, and 4% garbage
collection. The read of a keyed table's changes runs nearly all the time, and a refresh waits for up to two of them. A tiering round raises the p99 of its 5 s from about 100 ms to 200 or
more despite its low priority; we did not separate memory bandwidth, page reclaim and the shared disk.

A cold start loads for about 35 s, in which the compilers take a quarter of the workers' CPU and the loads themselves about a fifth. First executions and the backlog take another 25 to 60 s.
Up to eight loads now run at once instead of four, which was not measured alone.

A paused worker halved the answers for 10 s. Only refreshes of existing views are hedged, so we suspect that lookups, size estimates and first executions filled the clients' connections.
A restarted worker delayed panels by up to 26 s. We suspect its loads and compilers on the shared cores, and its cubes. Neither case was profiled.

## Not tried

- One view for all values of a column with few values, such as the channel. By the profile it would save about 8% of the steady state, and more of a
  cold start.
- One shared pass for the first executions that wait for the same load.
- Loading only one group's segments until the panels are served. It would help only where the groups share a machine.
- Sending a view's ID instead of its fragment.

# Keeping one query from harming a node

## Problem

Every operator had a memory budget, and a test ran one runaway cross join. About 60 careless statements from psql, on TPC-DS at scale
factor 1 and TPC-H at 10, still killed nodes in four ways and starved a worker. Figures are single runs.

| Statement | What happened | Cause | Change |
| --- | --- | --- | --- |
| `max(lpad(name, 100000))` | Both workers ran out of heap | A batch has 8,192 rows however wide they are, and no budget counts it | `GrowthLimit`; the evaluator retries with half the rows |
| `max(repeat('a', 1000000)) GROUP BY id` | A worker did | One shared value was copied for each group before the table reported its size | The same limit in accumulators and keys |
| `array_agg(x) OVER (PARTITION BY y)` | The gateway did | An array counted as 64 bytes, and spilling copied it for each row | Arrays count their elements; spilled batches have at most 8 MiB |
| One grouped cross join, 40 times at once | Both workers did | The aggregate cache took the repetitions, and its result table was in no budget. Each scan also ran up to 64 threads. | A memory pool for the cache's answers; the changes below |
| Two cross joins | A cache fill waited 88 s, until they were canceled | Their steps never end, and filled the scan pool | A scan has about one step for each core, and overlong steps pause. A scan of 90 ms then took 241 and 430 ms. |
| Fifteen cross joins | That scan still waited 7 s for their end | Each one's first step ran on a virtual thread, at normal priority | Those pause too: 349 to 691 ms in six runs |
| TPC-DS query 4 at a limit of 180 MB | `53200` in one of four runs | Six joins each collected and sorted 98,000 customers at once. Each fit by itself. | `BuildQuota`, and one sort at a time. No failure in 251 queries, 17 of them query 4 and 17 query 75. |
| `count(DISTINCT x), sum(y)`, `string_agg` or a percentile, by a million groups | `53200` | The passes were aligned by sorting them in memory | They are merged as one more aggregation, which spills. At 256 MiB each took about 20 s over 15M rows. |

## Options for wide values

| Option | Verdict |
| --- | --- |
| Catch `OutOfMemoryError` | Not built: it strikes any thread, such as a log follower's. |
| Check the free heap before large allocations | Not built: garbage counts as used, and forcing a collection pauses dashboards. |
| Reserve every vector in the query's budget | Not built: a lock for each function call and batch. |
| Bound a result by its inputs plus a share of the heap | Chosen. Strings are checked only when their buffer grows. An aggregate's argument cannot be retried in halves, because its groups are already assigned, so it fails instead. |

A paused step sleeps in proportion to its CPU time. Permits were rejected, because a step can pause while it holds a lock that the permits'
holders need.

## Wrong guesses

Read-ahead was suspected for query 4, but the error came from the gateway. Query 75's one failure was never reproduced.

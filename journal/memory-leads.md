# Leads on memory and growth

A developer, which is a model, checked these suspicions after the fixes of single crashes. The queries ran once each, on one machine with `--heap 5GiB`,
where a query's memory limit is 146 MB.

| Lead | Method | Result |
| --- | --- | --- |
| Rows that are numbered for `random()` or `OFFSET` do not spill | 3M rows of 100 bytes | They spill, but `OFFSET` with a `LIMIT` [did not](bugs/guarded-subquery-does-not-spill.md). |
| `CUBE` over joins; `DISTINCT ON` with one frequent key | The same rows, with the cache on | Both succeed. |
| Nested `NOT IN` takes exponential time | Up to 60 levels over 20 rows | The plan still doubles at each level. 8 levels take 0.9 s, and more fail with `54001` in 0.1 s; with two columns, more than 5. |
| `(a, b) NOT IN (subquery)` | 3M distinct pairs | `53200`, by the documented limit on a subquery's outer values |
| Operators hold large values outside the budget | 40 statements over 800 rows of 1 MB, and joins that repeat them | No node exited. 14 failed with `53200`, and one reached a timeout of 90 s. Those statements were not kept. A new set of 45 found [aggregations that did not spill](bugs/aggregation-of-long-values-does-not-spill.md); one kind remains. |
| State that a session keeps | Thousands of `PREPARE` and `DECLARE` statements | Cursors are bounded. Prepared statements [were not](bugs/prepared-statements-kill-gateway.md). |
| Entries in flight to a follower; log replies | Tests | [Fixed](bugs/large-entries-exhaust-log-heap.md), as is [their number](bugs/many-tails-catch-up-at-once.md) |
| A log node's unsent replies to slow readers | Paused workers, and rows of 6 MB | [Fixed](bugs/unsent-log-replies-exhaust-memory.md) |
| The catalog grows with columns times versions | A table of 1,600 columns | [Reduced](bugs/wide-table-fills-metadata-heap.md) |
| A discarded state's build side; an old cut's tail that passes as small; a panel's latest rows | Reading | Fixed earlier: [join sides](bugs/stateless-views-retain-join-sides.md), [copies](bugs/small-table-copy-kills-workers.md), [latest rows](bugs/latest-rows-exhaust-gateway-heap.md) |
| `SegmentWriter`, and a segment's text above 2 GiB | Reading | A segment is bounded by [its weight](bugs/view-of-wide-column-kills-workers.md). |
| `ColumnCache` and `PackedBlocks` | Reading | A conversion stops at 1/256 of the heap, between 2 and 32 MiB. |
| Nine busy tables fill the segment budget with their changes | Reading | All changes share 40% of it (`SegmentBudget`). |
| Workers died with a five-minute tail at 3M changes a second | Not repeated, since it needs many hosts | `TieringBacklogTest` has the small case. |

Two leads were neither changed nor run again.

- The [index of a table with random keys](key-locator.md) takes 24 bytes of disk for each archived row. It is a known issue.
- Nothing slows producers while tiering lags. Full log disks refuse writes with `53100`, as the guarantees say, and lose none.

## A paused log follower

Log nodes had heaps of 128 MiB and 64 shards. Each client copied three rows of 6 MB, while one node was paused four times for 0.8 s and then for 8 s.
Each case ran once, on 32 cores with a load above 300, so the writes were slow.

| Case | Result |
| --- | --- |
| Default settings; 32 clients with 224 MiB of direct memory, and 64 with 128 MiB | All writes succeeded, and no node logged `OutOfMemoryError`. |
| `log.failure-timeout=20s`, which keeps the paused node in its epochs; 64 clients | The leaders, which held the unsent requests, survived, and all writes succeeded. **The paused node exited** with `Java heap space`. |
| The same, with a server that stops reading at an eighth of its heap | No node exited. 3 of 192 writes failed, since shards had no confirmed leader for 20 s. |

The exit is [fixed](bugs/paused-log-follower-exhausts-heap.md), without the third case's limit. That entry also explains the failed writes.

`LogReplyHeapTest` was not run again with the default timeouts, because that load would have decided the result.

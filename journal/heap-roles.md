# The limits of each role add up

## Problem

The [tree of accounts](memory-budget.md) could reach 85% of the heap, and its minimums more. Beside it, 42 fractions and a dozen constants of caches were in no
account. A worker's came to 57%, and a tiering node's to over 70% before any summary.

## Options

| Option | Verdict |
| --- | --- |
| Scale every fraction down until the sum fits | Not built: views, mirrors and the limits of one request would fall to about half. |
| Withhold all of today's fractions from the tree | Not built: a worker's accounts would have 43%, less than its views and queries are configured to hold. |
| Count the buffers' actual use in the tree | Not built: a buffer that cannot shrink may grow after the accounts have taken the rest, so nothing is bounded. |
| Reserve each read of a tail in an account | Not built: the tree's lock would be on the path of every refresh, and an unavailable shard would hold the reservations. |
| Make what can shrink a cache of the tree, and withhold the rest by role | Chosen. |

`HeapLimit` has every fraction with its kind, and `HeapRole` each role's buffers. The tree has a fourth threshold, its capacity, at which minimums and reserves
stop too. The caches' minimums have one total. `HeapRoleTest` fills all caches and accounts of each role and checks the sum, and `ArchitectureTest` keeps the heap's size inside the package.

## What shrank

| Limit, of the heap | Before | Now |
| --- | --- | --- |
| Views, segments, mirrors, plans, segment indexes, prepared scans | | The same. The last two, panel IDs and superseded rows now shrink under pressure. |
| Accounts and caches of a worker; of a tiering node | 70% | 58%; 29% |
| Accounts of a gateway, scanner, worker and tiering node before large requests wait | 85% | 82%, 75%, 58% and 29% |
| A cache under pressure | An eighth of its size | Less if all of them would exceed 1/24 |
| The pages of one row group that a worker reads | 60% | 43%, and less on a small heap |
| Concurrent reads of tails | 1/4 | 1/10, and still two for each shard |
| The writers' buffers, which are held twice | 1/4 | 1/5; unchanged from 1.25 GiB for each thread |
| Segments of the log's copy | 1/5 | 1/16; unchanged from 3 GiB |
| Cells of summaries | A writer's buffer for each table and step | 1/32 for all |
| A batch of wide rows | 4 MiB | 1/512, from 1 to 4 MiB; unchanged from 2 GiB |

The effect on the standard benchmark was not measured here, because the machine's load stayed above 100.

## The search

`HeapSearchTest` runs 25 loads on tables of four shapes. On heaps of 192 MiB it found:

| Find | Cause | Change |
| --- | --- | --- |
| The backfill of a view with 2M groups failed every two seconds, without end | An aggregation flushed only if its budget could spill | It flushes whenever it has an early output. |
| Eight concurrent loads over values of 10 kB or 400 kB ended a worker, in each of 4 runs | See [the bug](bugs/wide-batches-kill-workers.md) | Smaller batches, and a permit for reading them |
| `DISTINCT` over 201 columns ended a worker | The same entry | A table of large groups is flushed in slices. |

A guess that was wrong: one large allocation. The heap dumps had 141 to 173 MiB live, of which no holder had over 31. They were copies of batches on many threads.

## What remains

- The buffers of one step have an allowance of 1/16 on workers and scanners, which nothing enforces. Nor is the largest value of one request always reserved.
- A row group's pages of 16 MiB and a tail chunk of 4 MiB do not shrink with the heap.
- Prepared statements of up to 64 KiB, the fixed cost of tails, and reservations that may overcommit are counted but never refused.
- A Kafka batch is encoded under a reservation without a limit. Its task has reserved for the batch before it decoded it.
- Log nodes have no accounts. Their buffers sum to 94%. The disk reads of all `FollowerLink`s pass the log's `ReadQueue`, which bounds their bytes.

# The aggregate cache

## Problem

The baseline used about 0.4 core-seconds for each panel at 1% of the data, so 2,400 queries/s need shared, incremental work.
`docs/architecture.md` at commit 859f47e describes what was built. [Views](views.md) have replaced it.

## Designs

| Option | Estimate or result | Decision |
| --- | --- | --- |
| Update each panel's result with new and expired rows | Region panels alone would read 280M rows/s, and a new literal needs a full scan | Not built |
| Keep the window's rows in memory, clustered by store | 9 GB and 3 cores for store panels; nothing for holidays or long windows | Not built |
| One cube for each shape, with varying equalities as dimensions | About 150 cubes of `events`; an estimated 4 µs for each row and pass | Built |
| Merge cubes that share dimensions | An estimated 2.2x less work, because each cube becomes wider | Not built |

## The first cold start

One shape alone served 2,400 queries/s at 2.3 ms. The real mix never became warm. The runs below are single runs on 12 cores
of a machine with a load average of 60 to 200. Several steps changed more than one thing, so their separate gains are unknown.

| Step | Scale, queries/s | Result |
| --- | --- | --- |
| One scan for each slice of each cube | 0.05, 600 | 17,966 of 18,000 queries timed out |
| Cubes share scans, which start every second | 0.02, 300 | 400 scans at once; not warm after 80 s |
| Exponential spacing of scans; a query that waited restarts at a new cut instead of scanning | 0.02, 300 | Not warm after 70 s: each scan decoded the whole tail |
| Tail scans skip by time; G1 | 0.02, 300 | Warm after 90 s; p99 160 ms; 42,000 slices |
| 5-second slices only near a window's start; queued scans; aggregation of 16,384 rows at a time | 0.02, 600 | Last large scan ended after about 65 s |
| The same | 0.05, 1,000 | Never warm. Products by store have nearly a group for each row, and filled the heap. Timeouts then moved the cache to the other worker, which filled too |
| Such cubes stay in short slices; sparse HyperLogLog states; a slow owner keeps its cache | 0.05, 1,000 | Warm after 147 s |
| Shared filters; literals that vary in other shapes are lifted at once | 0.02, 1,000 | 91 s, 11,000 slices, and **59 of 415 answers wrong** |
| Readers of a feed resume together; a delayed query cannot hold back the newest version | 0.02, 1,000 | 95 s; p99 80 ms, from 256 to 389 ms |

The wrong answers came from the earlier change to 16,384 rows. A node that failed while its scan was queued was requested
again in the same scan. The old collector had searched the list of slices, which hid the duplicate; the new one made a table for
each element, and so returned the states twice. `SliceScansTest` covers it. No later run had a wrong answer.

Wrong guesses: 64 carrier threads (127 s) and G1 with huge pages (102 s) did not shorten the cold start. G1 with a higher priority
for scan threads gave 74 s, but that priority would also let analysts delay dashboards.

## Changes whose own gain was not measured

| Change | Reason |
| --- | --- |
| The worker trims a top-N, and a sort samples its first rows | Merging and sorting groups were about 16% of the gateway's CPU |
| States are clustered by the lookup column, with text as dictionaries | Reading and filtering large selections were 13% of the worker's CPU |
| HyperLogLog keeps its first hashes in a hash table | Binary search was 5% of a worker's CPU during a cold start |
| The gateway's heap does not shrink | Garbage collection was 31% of its CPU |
| Tiering has a lower thread priority | It competed with the cache's scans |
| A cube with an oversized slice is rejected | A star join with a group for each row exhausted both workers' heaps |

## Above 100,000 changes a second

That design took 72 to 337 s to become warm at 100,000 changes/s, and had not become warm at 300,000 after six minutes. The runs
below are single runs on 20 cores of a shared host with up to 26% of stolen time. Each row includes those above it.

| Step | Changes/s, queries/s | Cold start |
| --- | --- | --- |
| Before | 100,000, 1,200 | 225 s |
| G1 instead of ZGC, [whose heap grew on one thread](worker-latency.md) | 300,000, 2,400 | Over 360 s; scans of long slices ran out of memory and were repeated in halves |
| A queue of slices, where a scan takes every cube that waits; encoded scan output; partitioned merges | 150,000, 2,400 | 277 s |
| `FutureRows`; less read-ahead for these scans | 150,000, 2,400 | 94 s |
| `TopCandidates`; recycled arrays | 150,000, 1,600 | 63 s |
| Cubes on both workers | 500,000, 1,000 | Over 300 s; garbage collection was 51% of one worker's CPU |
| A waiting query drops what it has selected | 500,000, 1,000 | Over 360 s; the cache was at its budget |
| No expiry during a backlog; the edges of past windows are scanned directly; heaps of 22 GiB, from 18 | 500,000, 1,000 | 249 s |
| 32 cores, heaps of 28 GiB, and the corrections for a cluster below | 1,000,000, 2,400 | Over 420 s; one worker's cache was at its budget with 14.8 GB, and the other had 8.9 |

What each step corrected:

- **Each cube had four open-ended slices** for the times after the clock. They are empty when requested, but a scan that ran a minute
  later found a minute of rows in each, and they overlapped, so none shared a scan. They were the largest waste.
- **684 waiting queries held about 5 GB of decoded log entries,** through the late rows that each had selected from recent versions.
- **Nodes expired while their query waited for others,** so the restarted query asked for them again. A query with literal times that
  had waited also loaded four row blocks of 12 columns, to read two edges of 3.
- **A scan with an old snapshot rebuilt tails** that the workers had freed; that was 16% of a worker's allocation.

Time for each row in a scan, with a cold compiler: 3 to 7 ns for a cube with tens of groups, 6 to 23 ns with a group for each store, and
100 to 260 ns for products or sketches by store. All cubes together take about 2.6 µs, so six cubes are half of the cost.

| Option | Estimate | Decision |
| --- | --- | --- |
| Roll narrow cubes up from a few wide ones within a scan | Saves 0.7 µs a row | Not built; the next step for the cold start |
| Answer products and sketches by store from rows that are clustered by store | Saves about 0.5 cores at 1M changes/s, but 11 GB instead of 6 | Not built |
| Keep every 5-second slice of a window under 16 minutes | One pass over each row instead of two | Built; eviction takes those slices first |
| Write HyperLogLog states of 65 to 512 values as registers | About 1 GB less at 500,000 changes/s | Built and removed: those counts would no longer be exact |
| Divide the cache by shard | No worker reads the whole log, but every query fans out, and a top-N merges all groups on the gateway | Not built |

## Changes with a measured gain

| Change | Before | After | Method |
| --- | --- | --- | --- |
| A top-N merges only the last answer's leading keys, and proves that no other can pass them | Reading and merging large selections, and choosing the first groups: 20% of the worker's CPU | About 5% | Profiles at 150,000 changes/s; the second also has recycled arrays |
| Table definitions in requests are encoded once | Decoding requests: 3.8% of the worker's CPU | 3.4% | The same profiles; within their noise |
| A cold replica loads and lets a warm one answer; two replicas from three workers on | Minutes without answers after a worker's loss | p99 448 ms over the next 30 s, no error | `bench failover`, 100,000 changes/s, 800 queries/s |
| Workers drop the rows beyond `DISTINCT ON` or `row_number() <= n` | 2,218 ms | 87 ms | The latest row of each of 300 hosts, in 15M rows |

The gains of the two-dimensional index of key pairs, the radix sort of rows by time, the tiered merge of a node's layers and the
append-only phase of the percentile sketch were not measured separately.

## Overload on a cluster

[The runs at 1.5M changes/s](scale.md) showed three faults. The corrections were not measured at that rate.

| Fault | Correction |
| --- | --- |
| A new shape's scans filled the queue, so the read-ahead of warm panels fell behind | Read-ahead has a scan slot of its own |
| One scan that lacked memory because of other queries made the worker reject its cube, whose panels then scanned 800M rows each | The cube is kept, and the query restarts |
| Rows that arrived minutes late accumulated in the feed, and two workers ran out of heap | The feed counts in the cache's budget, and skips a backlog that exceeds it |

## Another schema

29 Grafana-style panels ran on 20M rows of web requests with text, float and `jsonb` columns, on 12 cores, while rows arrived. After
a few refreshes, 23 took 6 to 69 ms. The slowest was `DISTINCT ON`, above. The others were buckets of `now() - ts` (427 ms),
a join with 2M users (228 ms), a filter that compares with a joined column (146 ms) and an exact percentile (110 ms).

## What remains

- Each worker spends about 60 core-seconds compiling in its first 40 s: 5,300 methods, none above 2% of that. Less inlining
  (`InlineSmallCode=1000`, `MaxInlineLevel=9`) showed no gain.
- Cubes are assigned by a hash of their columns, not by size: one worker had 7.7 GB and the other 2.5.
- A keyed table's cache needs a copy of all its rows on one worker. Loading 60M rows took over five minutes on 8 cores.
- A hit costs about 1.3 ms on the worker and 1.1 ms on the gateway, spread over parsing, planning, encoding and merging.

## Figures at commit 859f47e

Beside ClickHouse with rollups, on 8 cores with seeds 77 to 79: 550, 506 and 1,309 queries/s against 350, 270 and 294. With the first two seeds, the cache exceeded
the p99 of 500 ms at 600 queries/s just after its cold start.

### After a node fails

One run for each row, on 20 cores of a busy machine, with 50,000 changes/s:

```sh
bin/sonmar bench failover --scale 0.05 --query-rate 1200 --analysts 1 --workers 3 --heap 32GiB --warm-up 20s --timeout 10s
```

| Fault | p99 of the next 30 s | Longest write stall |
| --- | --- | --- |
| A worker killed | 102 ms | 101 ms |
| A worker paused | 1,536 ms | 105 ms |
| A log node killed | 526 ms | 759 ms |
| A log node paused | 988 ms | 1,354 ms |
| One of two gateways killed | 55 ms | 258 ms |

No panel failed. With two workers the cache has no second copy, and panels time out while it is rebuilt.
Failures of the other roles are not measured with this workload.

### Beside the baseline

Three runs, alternating with [the baseline](baseline.md), at a load that it can hold:

```sh
bin/sonmar bench dashboards --scale 0.02 --query-rate 16 --analysts 0 --warm-up 12s --duration 20s
```

The p50 was 13, 16 and 12 ms, and the p99 72, 70 and 59 ms. The baseline's p99 was 570, 343 and 2,857 ms, so its median is about 8 times as long.

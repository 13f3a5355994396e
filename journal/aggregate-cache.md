# The aggregate cache

## Problem

The baseline used about 0.4 core-seconds for each panel at 1% of the data, so 2,400 queries/s need shared, incremental work.
[The architecture](../docs/architecture.md#the-aggregate-cache) describes what was built.

## Designs

| Option | Estimate or result | Decision |
| --- | --- | --- |
| Update each panel's result with new and expired rows | Region panels alone would read 280M rows/s, and a new literal needs a full scan | Not built |
| Keep the window's rows in memory, clustered by store | 9 GB and 3 cores for store panels; nothing for holidays or long windows | Not built |
| One cube for each shape, with varying equalities as dimensions | About 150 cubes of `events`; an estimated 4 µs for each row and pass | Built |
| Merge cubes that share dimensions | An estimated 2.2x less work, because each cube becomes wider | Not built |

## The cold start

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
| `cache.replica-count`, 1 by default | A second copy is warm after a failure, but doubles memory and upkeep |

## What remains

- Compilation took 30 to 55% of the CPU of workers, gateway and tiering in the first 45 s. A scan of one 5-minute slice for 2 cubes
  took 25 thread-seconds early, and for 12 cubes 4 later.
- More cores do not help. On 32 idle cores at scale 0.05, with 2,400 queries/s and analysts, the cold start took 144 s. ZGC's minor
  collections lasted 12 to 36 s, a worker stopped answering, and 969 queries failed. Committing memory is not the cause: it runs at
  1.5 GiB/s. Once warm, the p99 was 120 ms with the machine 90% busy.
- All of a table's cubes are on one worker. On 32 cores with analysts, `events` panels had a median of 166 ms and `orders` panels,
  on the other worker, 15 ms. The queue has not been located. With less load, that worker's profile was 40% queries, 16% garbage
  collection, 15% upkeep and 5% decoding of requests.
- Each owner decodes the table's whole log and keeps seconds of it on the heap, which fails at 3M changes/s. Dividing the cache by
  shard instead of by cube would remove that limit, at the cost of a fan-out for each query.

# Memory with a long tail

## Problem

Four workers with 17 GiB heaps died of `OutOfMemoryError` with a five-minute tail ([scale.md](scale.md)). We reproduced that on one
virtual machine with 8 cores: two workers of 512 MiB, tiering paused, 250M appended rows and 50M changes of 40M random keys,
`tiering.offload-interval=15s`, and seven repeating queries with and without the aggregate cache. Both workers died within 150 s, and
a restarted one died again.

## The wrong guess

We looked for a structure that grows with the tail. The only one on the heap was each chunk's list of late rows, about 1 KB for 8,192
rows, which is now off heap. What remains is about 1 KB a chunk: 22,600 chunks, or 4.3 GB of tail, took about 20 MB. Log nodes kept 58 MB
live throughout, and the tiering node at most 113 MB between rounds.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| Log replies were not bounded by the heap. Every tail read 8 MiB at once, out of an offloaded segment of 16 MiB that was fetched and decoded whole. | The largest item of both heap dumps: 139 and 89 MB | Segments have blocks of 128 KiB, read by range. A reply is at most a thousandth of the heap. |
| A worker that was reading its tail missed the timeout of a count request. Its shards moved to the other worker, which then read the same tails. | Each worker held 4.4 to 5.7 GB of a tail of about 6 GB | Heartbeats beside that request |
| A spill file lived as long as its last segment. | In `bench long-tail`, 319 files of 32 MiB held 2.2 GB, and the disk filled | Freed ranges are reused, and the metric counts disk space. |
| An interrupt closed the channel while a file was mapped, and that discarded the tail. So a canceled query could restart the rebuilding. | By reading | The interrupt is deferred. |
| Hash tables spilled while immutable chunks held the native memory, and the kernel wrote their pages again and again. | A kernel writeback thread at 94% of a core | Chunks spill from 60% of the budget on. Not measured alone: in this run the tables exceed the whole budget. |

With the first and the last two changes, the same run ended with every process alive and the right row counts, at 82 to 260 MB of live heap
and at most 925 MB of anonymous memory in a worker. One `CALL sonmar.tier` failed because the 24 GB disk was full. `TieringBacklogTest`
has the small case, which fails on the earlier code. The run at 3M changes a second was not repeated.

## Costs that followed the tail's length

- `cut_offsets` decoded the bucket of every row. Each chunk now stores its start offsets, so it reads two chunks a shard.
- The tail of every table, idle ones too, made the log node read the whole shard. Its position index now has each entry's table.

## Scans of keyed tables

Finding the visible rows was 14% of a busy worker's CPU time: a scan read the 8-byte mark of every row, and mispredicted a branch at
each deleted row. Marks now have a bitmap, and only the marks of set bits are read. Thread CPU time a row on an overloaded machine, medians
of three alternating runs:

| Deleted | Superseded | Before | After |
| --- | --- | --- | --- |
| 0 | 0.001% | 1.7 ns | 0.2 ns |
| 2% | 0.5% | 5.4 ns | 1.7 ns |
| 15% | 1% | 6.1 ns | 2.6 ns |
| 0 | 45% | 7.5 ns | 2.3 ns |

## With views

A view needs the version that each change removes. In a long tail each of those is in another chunk, so it became a batch of its own, waited for one cache miss after another,
and decompressed 8,192 values of each text column without a dictionary. At 3.6M changes, reading them was 7% of the workers' CPU time, and the item that had grown most.

Thread CPU time a change on a busy machine, with 3M changes in one shard, half of which replace a random earlier key. Three alternating runs, and one with the text column:

| µs a change | Applying it | Reading it for a view | Reading, with a text column |
| --- | --- | --- | --- |
| Before | 1.07, 0.85, 0.68 | 4.3, 3.5, 2.6 | 59 |
| Batched index probes; chunks keep their dictionaries, and keyed ones do not compress text | 0.62, 0.52, 0.48 | 3.2, 2.9, 2.2 | |
| Also a prefetch of the row, and 1 batch in place of 101 | 0.75, 0.43, 0.47 | 3.0, 1.7, 1.8 | 7.4 |

With the text column, a change takes 61 bytes in place of 49.

A key lookup applied the whole tail to each file that it was the first to use. It now searches only the chunks whose Bloom filters admit its key. That was not timed.

One run of `bench long-tail --scale 0.002 --order-factor 100 --fill import --query-rate 48 --analysts 0 --pause 150s --restart-worker --heap 7GiB` on the same machine, with only the batched probes,
reached 4.3M changes. The p99 was 216 ms, and 291 ms with no failure after the restart, where 56% of panels timed out before views. Tiering caught up at 5.6 times the ingest rate, and
40 checked answers were right. The cluster was not warm when the short tail was measured, so the run gives no ratio.

## Left

The heap for replies follows the number of tails that catch up at once, so hundreds of lagging tables on one worker are not bounded.

## Figures before views

The command was `bench long-tail --query-rate 80 --analysts 0 --warm-up 40s --pause 300s --restart-worker`.
One run each at commit 859f47e, before views, on the idle virtual machines, with two workers of 4 GB. Each checked about 270 answers, and none was wrong.

| | Target | `--scale 0.03` | `--scale 0.02 --order-factor 10` |
| --- | --- | --- | --- |
| Order changes in the tail at the end | 50M | 1.2M | 7.7M |
| p99 with the short tail | | 83 ms | 175 ms |
| p99 with the long tail | 1.5 times that | 264 ms | 96 ms |
| Peak resident memory of both workers | 12 GiB of heap and native budgets | 9.6 GiB | 11.3 GiB |
| Catch-up, relative to the ingest rate | 3 | 21 | 22 |
| Panels of the 30 s after a worker's restart that timed out | None | 87% | 56% |

With `--workers 3 --pause 120s` added to the second run, the cache has a second copy. Then 3 of those 2,400 panels timed out, and their p99
was 24 s.

**The restart misses its target, and 50M changes were not reached:** with the full `orders` table, the aggregate cache had not warmed
up after five minutes on such a machine.

## Shorter tails with views

```sh
bin/sonmar bench long-tail --query-rate 80 --analysts 0 --warm-up 40s --pause 300s --restart-worker
```

One run each, with two workers. They checked 235 and 240 answers, and none was wrong.

| | Target | `--scale 0.03` | `--scale 0.02 --order-factor 10` |
| --- | --- | --- | --- |
| Order changes in the tail at the end | 50M | 1.1M | 7.4M |
| p99 with the short tail | | 86 ms | 114 ms |
| p99 with the long tail | 1.5 times that | 37 ms | 45 ms |
| p99 of the 30 s after a worker's restart | 500 ms, with no failure | 140 ms, with none | 209 ms, with none |
| Peak resident memory of both workers | | 10.8 GiB | 13.2 GiB |
| Catch-up, relative to the ingest rate | 3 | 39 | 18 |

The short tail is measured 40 s after a cold start, in which 343 panels of the first run failed, so it overstates the warm latency.

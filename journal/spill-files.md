# Spill files

## Problem

Off-heap data beyond its budget was in shared mappings of temporary files. That made a spilled array as cheap to use as any other, and caused three faults:
[a lost write gave wrong rows](bugs/spill-write-error-gives-wrong-rows.md), a full or removed disk raised `InternalError` at any memory access, and each page fault read megabytes ahead.

## Verifying what left memory

| Option | Verdict |
| --- | --- |
| Keep the mappings, and call `fsync` to learn of failed writes | Not built. A page can be evicted and read again between the failure and the call, so every answer would wait for a sync. It also leaves the signals. |
| Keep the mappings, with checksums | Not built. The kernel can replace a page between its check and its use. |
| Never spill mutable arrays | Not built. A long keyed tail or an index of random keys would then fail where it now only slows down. |
| **System calls, with a checksum of each 4 KiB page in memory** | Chosen. A checksum on the disk would accept the range's previous content, which is what a lost write leaves. |

Immutable bytes (`SpillableBytes`) are read a column or a block at a time, to the heap. Arrays with scattered accesses (`SpillableLongs`) go through one write-back cache of pages.
The files use `RandomAccessFile` under a lock, because an interrupt of one reader closes a `FileChannel` for all.

Each owner allocates with its own loss listener. So a damaged tail discards only that tail, and not the rows that panels read.

## What stays in memory

[A long tail displaced the rows of panels](bugs/paused-tail-displaces-panel-rows.md), because whatever was allocated last spilled.

| Option | Verdict |
| --- | --- |
| A fixed share for tails | Not built. A worker without views would spill with most of its memory free. |
| Evict by kind, append-only chunks first | Not built. The newest append-only chunk is read by the next refresh, and an old keyed one may never be. |
| A background thread that evicts | Not built. A burst of allocations outruns it, and then spills the new data again. |
| **Each allocation evicts unread chunks down to 80%, in CLOCK order** | Chosen. Chunks from which changes read previous versions stay. |

Evicted memory is free only after a collection, so it is counted apart, and the other 20% serve until then. A segment that still finds no room returns from its file at a later read.
Marks and hash tables change in place and are not evicted. A quota of 25% keeps them from taking the segments' memory instead.
**An unconditional quota was wrong:** a worker with 4M keys and no views spilled its hash tables while over a third of its memory was free, and 300 small keyed tables spilled 428 MB.
So it applies only once 60% of the budget cannot be evicted, and [small tails became small](bugs/fixed-cost-of-tails.md).

## What a full disk does

An append-only chunk is a copy of the log, so its file is only a cache. Such chunks take the space that others leave, and the oldest are dropped first.
A dropped chunk keeps its directory, about 1% of its size, so that a scan still skips it by its columns' ranges.

A keyed chunk depends on all earlier changes of its tail. Discarding that tail at the limit would read it from the log again and again, so it stops growing, intact,
at four times the space that remains. Smaller tails therefore still find room. Queries of that table fail until tiering catches up.

## Measurements

These are single runs on 32 shared cores of a virtual AMD EPYC, at load averages of 180 to 220, so only CPU times and large factors mean something. One worker had a heap of 1 GiB, and its files stayed in the page cache.
The scan reads three columns of an append-only tail of 16M rows without the cache; the figure is the median of five after the first. The keyed tail has 6M changes of 4M scattered keys.

| The tail is in | Worker's CPU for the scan, ms | For following the keyed tail and one scan, s | For each further scan of it, ms |
| --- | --- | --- | --- |
| Memory, before | 120 | 3.7 | 30 to 50 |
| Memory, now | 180 | 3.8 | 40 to 90 |
| Mapped files, before | 220 | 3.9 | 30 to 50 |
| Verified files | 220 | 28 | 110 to 130 |
| The log, after being dropped | 1,960 | | |

Dropping every append-only chunk would need no disk, but makes a scan nine times as costly, and loads the log nodes. That is why the files come first.
A spilled hash table costs 4.7 µs a change, for one page written and one read. That is about 200,000 changes a second and core, where the brief has 19,000 in each of 16 shards.

A cached read costs 2.6 µs for a few bytes, and 9 µs for a column's block of 16 kB. The [history on disk](history-on-disk.md) pays that for each block and column that a new panel reads, where a mapping cost nearly nothing.
Its effect on a cold start was not measured: a pair of benchmark runs overlapped different loads of the host.

The next runs have a budget of 512 MiB, 210 MB of segments, 64 MB of page cache and a disk of 40 MB/s, with tiering paused for 135 s. The first row is the tester's.

| Version | Panels | Read from disk | Files after tiering has caught up |
| --- | --- | --- | --- |
| Before | All time out from 75 to 90 s into the pause, and still do 120 to 180 s after it | As much as the disk delivers | 0.8 to 1.1 GB |
| Now | None of 2,049 fails; the median is 8 to 16 ms after the warm-up | 71 MB in 255 s | None after 45 s |

Nothing here was measured at full size.

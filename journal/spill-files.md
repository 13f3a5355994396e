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

## What a full disk does

An append-only chunk is a copy of the log, so its file is only a cache. Such chunks take the space that others leave, and the oldest are dropped first.
A dropped chunk keeps its directory, about 1% of its size, so that a scan still skips it by its columns' ranges.

A keyed chunk depends on all earlier changes of its tail. Discarding that tail at the limit would read it from the log again and again, so it stops growing, intact,
at four times the space that remains. Smaller tails therefore still find room. Queries of that table fail until tiering catches up.

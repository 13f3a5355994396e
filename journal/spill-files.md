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

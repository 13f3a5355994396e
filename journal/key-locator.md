# The key locator and the long tail

## Problem

Each archive file of a keyed table gets a hash index when it is first needed. With sequential keys, a file's key range rejects
nearly every change. With random keys it rejects none, so a change cost a cache miss in every file of its shard, and a lookup by
key scanned every file and tail chunk. The tail's own index was rehashed at once, under the lock that queries wait for.

## Options

Thread CPU time on an overloaded AMD EPYC (load average 90), three runs of all variants side by side. The locator has 32 files of
250,000 rows and gets 1M changes, a fifth of them to archived keys. The tail index gets 6M random keys in entries of 600.

| | Before | After | Change |
| --- | --- | --- | --- |
| Locate a random key, ns | 2,425, 2,471, 2,769 | 443, 485, 506 | A Bloom filter for each file: 2 bytes a key, one word a test |
| Locate a sequential key, ns | 174, 196, 310 | 209, 226, 321 | The same |
| Index a file's row, ns | 92, 110, 118 | 114, 137, 138 | The same |
| Longest stall of an entry, ms | 151, 162, 172 | 3, 5, 17 | 64 partitions of unequal size, which grow to 2.5 slots a key instead of 3 |
| Insert a tail key, ns | 211, 218, 326 | 309, 370, 421 | The same |

Partitioning costs about 0.01 cores at 100,000 changes a second, and removes a stall that exceeded the latency target.

Sealed tail chunks have the same filter. Looking keys up in the tail's index was rejected: it needs the writer's lock, and it
knows only the newest version, whereas a filter is immutable and serves every cut. Chunks also store the digests of text keys,
which were computed again for each file.

## What failed

- Loading the slots of 64 keys ahead, so that their cache misses overlap: 276, 320 and 360 ns a tail key, and 271 for both
  variants in a second comparison. The profile only moved time into the loads. Removed.
- Transparent huge pages for `malloc` (`glibc.malloc.hugetlb=1`): 289 to 373 ns against 315 to 430, within the noise.

## Not built

A sorted index for each shard, committed with the snapshot. The locator holds 34 bytes for each row of every file that changes
may touch, spilling beyond its budget, and tests one filter a file. With random keys that is every file, which suits billions
of rows on a cluster but not six years of orders. Such a table needs keys that grow with time.

## Random keys on a larger archive

`bench ingest --mode upsert --tiering on --keys 2000000000 --rate 600000` ran for five minutes on a virtual machine with 8 cores. In the
last minute, at about 150M archived rows, the tiering node took 3.7 µs a change, and its lag stayed under 50 s. Of that, 1.0 µs tested the
files' filters, which grows with the archive; 0.4 µs indexed new files and 0.6 µs the round's own keys. The closing `count(*)` made the
workers index all files too, and failed on the full 24 GB disk. So space is the first limit, before CPU time.

- A file's index now keeps the digests in row order and 4 bytes in a slot: 24 bytes a row with the filter and the marks, in place of 34.
  The tiering task frees it when it compacts the file, and not three minutes later.
- Ordering each batch of keys by hash did not help a filter: 20 to 27 ns a test against 14 to 34. It made indexing faster only in
  spilled memory, 213 and 252 ns a row against 313 and 407. Not kept.

The sorted index was again not built. It would bound the space, but 100,000 random changes a second over millions of files would
also replace far more deletion vectors in each round than a commit can.

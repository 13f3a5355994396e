# The key locator

## Problem

A change of a keyed table must find its key's archived row. Each file had a hash index, built whole when any key within the file's range was searched: 16 bytes a key with its filter,
and 8 more for a scan's marks. Nothing bounded the total. `count(*)` over 150M random keys filled a 24 GB disk, and 10 billion sequential keys would need 240 GB.

The roofline for space is the entropy of a shard's keys: 5.4 bits each if they are consecutive and hashed over 16 shards, and 5.7 bytes if a file has a million random 64-bit keys.
That for time is one cache miss for each file that may have the key, about 100 ns, or 15 ns if the misses overlap.

## Decision

- The unit is a row group, selected by the footer's bounds. Its keys are in Elias-Fano coding, under a sparse index of every 256th key.
- The writer sorts each row group by key. An unsorted one, from an earlier release or with a text key, is sorted when it is loaded and keeps its row numbers. So no format changed.
- A file of at most ten minutes is sorted by key across its row groups. Longer ones keep their row groups in order of time.
- A file gets a Bloom filter once its failed searches exceed the successful ones by a sixteenth of its rows. That finds the overlapping files without comparing ranges.
- A scan keeps a bitmap of superseded rows for its last four cuts, in place of a position for each row.
- One cache bounds it all.

`KeyLocatorBenchmark`: files of 1M rows in 16 shards, batches of 4,096 changes, half of them of archived keys. The figures are the process's CPU time in ns a change, as the range of four rounds
after the loading one. It ran once each, on 32 shared EPYC cores at load averages of 30 to 200.

| Keys | Hash index, ns | Bytes a key | Sorted, ns | Bytes a key |
| --- | --- | --- | --- | --- |
| 17M sequential | 100 to 123 | 16 | 176 to 281 | 0.81 |
| 168M sequential | 162 to 295 | 16 | 395 to 438 | 0.81 |
| 17M random, row groups by time | 100 to 152 | 16 | 662 to 791 | 8.2 |
| 168M random, row groups by time | 300 to 405 | 16 | 1,487 to 1,573 | 8.2 |

With 1,007M sequential keys, one later run took 0.81 bytes a key and 1,001 to 1,416 ns a change, after 53 core-seconds of loading.

A search is slower: it has three or four dependent cache misses, whereas the hash index overlapped its own. At 100,000 changes a second of sequential keys, that costs 0.02 cores.

| Option | Why not |
| --- | --- |
| Sort every file by key | With random keys, a file of a day or of years would lose all pruning by time. |
| Sort only within row groups | Built first. A random key is then searched in half of a file's row groups for each version of it: the rows "by time" above. |
| A sparse index over the Parquet chunks | Not built. A search would decode 128 deltas, and the chunks of about a byte a key would be cached on the heap. |
| Fingerprints in place of 128-bit digests | Each match would read the key column to verify it. |

## Previous versions, and what a new snapshot costs

A profile of `bench dashboards` at 50,000 changes of orders a second, over 30M orders, had 14% of a worker's samples in reading archived versions, and 8% in the tail's changes. Every refresh waits for both.
The guess was that the key indexes of new files made a tiering round expensive. With the indexes above they were about 1%. Instead, refreshes converted whole Parquet columns to read one row:
94 of one worker's 4,410 samples, throughout the run and with a peak near its end. The columns were in the heap cache, from which they had evidently been evicted since their preload. The cause of the eviction was not traced.

| Change | Effect |
| --- | --- |
| The columns are off heap, in the indexes' cache, where they can spill | A refresh converts one only beyond `archive.key-index-size`, or if it is new in demand. |
| A snapshot preloads only the files of recent or demanded times | Before, it read the newest 200M rows, whether or not a view read their times. |
| A few rows are read straight from the encoded column into one builder, and matches are sorted in an array | With the first change: 609 to 664 µs became 400 to 463 for 43 archived versions, and the allocation of the whole read fell from 540 to 160 kB. The two ran side by side. |
| The columns' cache misses overlap, and Caffeine's maintenance no longer starts a thread | 148 to 193 µs, in a later run, so at another load. The threads had been a tenth of the samples. |

Those times are medians of an in-process loop over 6M archived orders of five columns. The effect on the dashboards' p99 was not measured: the machine was too busy for the second run.

## Not built

- **Leveled compaction.** It would remove the filters, which are 2 of the 8.2 bytes and about 15 ns for each file of a shard, but not the other 6 bytes. It would rewrite each row about ten times and give up pruning by time.
  Under one byte for each random key, nearly every change needs a read of the object store. So such tables are bounded by `archive.key-index-size`, and are slow beyond it.
- **Deletes whose cost follows the changes.** A round still rewrites the whole deletion vector of each file that it touches, as one object each. By calculation, uniform updates of a billion keys touch about 1,000 files with vectors of up to 128 kB.
  One Puffin file for a round would save the requests, but the collector compares manifests group by group, and would delete an object that another group still uses.
  The real fix is a file of deleted rows for each round, folded later, with Iceberg readers held at the last folded snapshot.

## Earlier measurements

These are of the hash index of each file, and of the tail's index, which remains. With sequential keys, a file's key range rejects
nearly every change. With random keys it rejects none, so a change cost a cache miss in every file of its shard, and a lookup by
key scanned every file and tail chunk. The tail's own index was rehashed at once, under the lock that queries wait for.

### Options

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

### What failed

- Loading the slots of 64 keys ahead, so that their cache misses overlap: 276, 320 and 360 ns a tail key, and 271 for both
  variants in a second comparison. The profile only moved time into the loads. Removed.
- Transparent huge pages for `malloc` (`glibc.malloc.hugetlb=1`): 289 to 373 ns against 315 to 430, within the noise.

### Random keys on a larger archive

`bench ingest --mode upsert --tiering on --keys 2000000000 --rate 600000` ran for five minutes on a virtual machine with 8 cores. In the
last minute, at about 150M archived rows, the tiering node took 3.7 µs a change, and its lag stayed under 50 s. Of that, 1.0 µs tested the
files' filters, which grows with the archive; 0.4 µs indexed new files and 0.6 µs the round's own keys. The closing `count(*)` made the
workers index all files too, and failed on the full 24 GB disk. So space is the first limit, before CPU time.

- A file's index now keeps the digests in row order and 4 bytes in a slot: 24 bytes a row with the filter and the marks, in place of 34.
  The tiering task frees it when it compacts the file, and not three minutes later.
- Ordering each batch of keys by hash did not help a filter: 20 to 27 ns a test against 14 to 34. It made indexing faster only in
  spilled memory, 213 and 252 ns a row against 313 and 407. Not kept.

# The first read of a file

All figures are from a busy machine: 8 shared cores of a 32-vCPU AMD EPYC at a load average of 110 to 220, with 36M events and one
worker. The same build varied by up to 1.8x between runs.

## Problem

With both cache sizes at 0, `bench scan` gave 0.14 to 0.74 times DuckDB's rate for its four simplest queries. Trino's decoders made a
new array for every batch, the cache packed it, and the scan unpacked it again: 121 bytes of garbage a row for eight columns.
Each such column entered the heap cache, and evicted another into an `AsynchronousFileChannel`, whose thread pool has no bound.

That benchmark also flattered us. A fixed 4% of the heap cached Parquet chunks, so the filtered total downloaded nothing. That cache
now follows `archive.heap-cache-fraction`. Figures from before and after this change do not compare, except where stated.

## Decisions

**Decode in place.** Our chunks have one page. Dictionary indexes are one bit-packed run, which has random access. Deltas do not, so the
decoder remembers the value at each miniblock of 256 that it has passed. A chunk is decompressed only if a row of it is needed. Trino's decoders
remain for imports. A first read has no minimum and maximum for each block, only those of its row group.

**Convert on the second read.** The disk holds chunks as they were downloaded, and the heap holds converted columns. Either admits a miss if its
last miss was less than one capacity of other misses ago, and one in eight of the more distant ones. The disk also admits everything until it
is full for the first time. Admitting everything was rejected unbuilt: a scan that exceeds the ring gets no hit, and its writes compete with the log's.

**Lookups have their own list.** The columns for key lookups and for the previous versions of changed keys take up to 90% of the heap
cache, and scans get the rest. The effect on refresh latency was not measured.

**Sign reads directly.** With the new decoder, `S3Client.getObject` was 41% of the worker's profile for one store, of which sending was 18
points and signing 4. Reads now use the SDK's signer and HTTP client without its pipeline. Only the profile separates this gain from the decoder's.

## Results

CPU milliseconds for each query, of the worker, the gateway and the object store together. The first two rows are three alternating runs on newly
started nodes, in which both builds download every chunk.

| | One store | Eight columns |
| --- | --- | --- |
| Before | 2045, 2619, 2892 | 2844, 4180, 3547 |
| After | 1724, 1622, 1312 | 3375, 1878, 1924 |
| After, from the disk cache alone (one start, two samples) | 284, 283 | 1069, 1155 |
| DuckDB, from local files (two benchmark runs) | 306, 418 | 1915, 2022 |

Eight columns from the disk cache allocate 10 bytes a row, of which 8 are the chunks themselves.

One run of `bench scan` that downloads everything gave a mean of 1.02, and **0.16 to 0.35** for the four simplest queries, so they miss the target of 1.

## Roofline

One store needs about 130 MB. Five passes over each byte (file, socket twice, zeroing, copy) at 8 GB/s are 80 ms, and decoding at 2 ns a row
is 70 ms. We guessed that decoding was the bottleneck, but it is now about a fifth of the worker's profile. The rest is one to three requests for each
131,072 rows: the HTTP client, thread wakeups, the JDK's HTTP server, and compiling all of these, which took a quarter of the worker's CPU and half of the
object store's in the first 20 executions. Untried: larger row groups, for fewer requests, and an object store that uses `sendfile`.

## The latest rows

`ORDER BY event_time DESC LIMIT 50` skipped old files, but 64 threads had each fetched a row group before the first one set a threshold.
The scan now reads 1, 4 and 16 runs before it uses all threads, orders files by their maximum time and not their day, and shares the latest times
between threads. A filter that matches nothing pays three more rounds of requests.

| Rows read | Before | After |
| --- | --- | --- |
| No filter | 2,467,918 | 17,970 |
| Store 77 | 9,172,498 | 1,291,089 |
| Store 1999 | 4,458,480 | 418,639 |

Files are sorted by time alone, so a store's filter still reads every row back to its 50th match.

# The latency of an acknowledgement

## Problem

At 1M events a second beside dashboards, an acknowledgement's median was 15 to 18 ms and its p99 136 to 1,252 ms, while an `fdatasync` takes 0.3 ms.
The target for the p99 is 50 ms.

Unless marked as idle, all figures are from a virtual AMD EPYC with 32 cores and a load average of 20 to 180. There, threads waited for a core longer than they ran,
so whole-cluster latencies said nothing. Each suspect was measured by itself instead. [Later runs](#a-regression-from-unsynced-segment-files) have the p99 under the full load.

## Roofline

A request of the benchmark has 5,600 rows: 700 KB of Arrow, and about 170 KB in the log.

| Stage | Lower bound | Measured |
| --- | --- | --- |
| Gateway: read, hash, convert, route, pack | 0.6 ms, at 100 ns a row | 3.5 to 4 ms, at 0.6 to 0.7 µs a row on the request's thread |
| Stage, then commit | 1 ms: two syncs and eight loopback hops | About 3 ms, estimated from single-row statements |
| The load generator builds the body after its due time, which counts | 0 | Up to 6 ms, estimated from its 1.1 µs of CPU a row |
| CPU of three log nodes for an event | About 300 ns: 25 socket writes and 9 syncs a request, with their wakeups | 1,700 to 2,500 ns without the compiler; 512 to 643 ns at 3M rows/s on an idle machine |

A producer has one request in flight and one due every 25 ms, so it is busy for 60 to 70% of the time. A stall delays every request that falls due during it and while the backlog drains.
One stall of half a second in a run of 45 s therefore sets the p99.

## Other files on the disk

A probe wrote and synced 16 KiB every 10 ms. Its only stalls above 40 ms coincided with bursts of over 100 MB from other processes, also with `O_DIRECT` and no sync.
So they arise in the device's queue, and not in the page cache or a journal; this file system has none. In a second experiment the probe synced 64 KiB every 2 ms
while another thread wrote a file of 256 MiB, five times for each variant.

| The other writer | The probe's slowest sync, ms | The writer's time, ms |
| --- | --- | --- |
| None | 4 to 8 | |
| Syncs once, at the end | 67 to 124 | 154 to 205 |
| Syncs every 16 MiB | 9 to 11 | 215 to 255 |
| Syncs every 4 MiB | 5 to 10 | 271 to 302 |
| Deletes the file, on a file system with `discard` | 21 to 44 | 46 to 65 |

Three parts of Sonmar did such things:

- The embedded object store synced each object once. It now syncs every 4 MiB.
- The archive's disk cache never synced, so the kernel could write gigabytes back at once. That fits the run with 1,252 ms, the only one in which workers waited for the disk.
  It now syncs every 4 MiB, on another thread, because a writer that waited would drop entries on a slow disk.
- A trim frees about 1 GB on each log node at this rate. All but 256 MiB were deleted, and new files filled with zeros. The default of `log.max-spare-size` is now 2 GiB.
  Its gain was not measured.

Spill files, upload parts and the deletion of large objects are not paced.

`O_DIRECT` for the write-ahead log lost: its median was 0.49 ms against 0.55 ms, and tiering and restarting workers would read from the device.

## A regression from unsynced segment files

On the idle machine, the p99 then was 858, 568 and 7,021 ms, against 188 to 271 ms before. The suspects were the paced syncs above and the workers' new segment files,
about 7 GB each, which nothing synced. This kernel leaves dirty pages for 600 s, or until they are a tenth of the available memory, and then writes at the device's full speed
into its one queue. A probe synced 64 KiB every 2 ms beside 256 files of 4 MiB, once, on a Xeon with a load average of 23:

| The other writer | The probe's p99, ms | Its slowest sync |
| --- | --- | --- |
| None | 12 | 18 |
| Writes to the page cache | 10 | 19 |
| The write-back of those files | 188 | 188 |
| Syncs each file, 20 ms apart | 8 | 31 |
| Deletes all files at once; 10 ms apart | 31; 6 | 34; 14 |

So paced syncs are harmless, and any file that grows without them is a later stall. Segment files were then synced one by one, at 32 MiB/s.

The load generator changed at the same time: it builds a body before its due time. That takes an estimated 6 ms off each latency, and is no gain of the product.
With both, commit fa16d355 had a p99 of 154, 154, 210 and 149 ms in four runs on the idle machine. The regression was gone, and the target still missed.

| Guess for the remainder | Finding |
| --- | --- |
| The object store's deletions, through `discard` | Wrong on this disk. Beside back-to-back deletions of 16 MiB files, the probe's slowest sync took 6 ms, as it did when idle. |
| Its writes | Beside 800 MB/s in steps of 4 MiB, the median rose from 0.3 to 2.2 ms, and the slowest took 8 ms. Rounds are now [spread](tiering-cost.md#spreading-a-round) anyway. |
| The generator extends each stall | By arithmetic, the rows that fall due in 70 ms took it another 20 ms. It now generates rows ahead; this too is no gain of the product. |
| A pause that all requests share | Key lookups had a p99 of 67 to 82 ms in the same runs. They still had 63 ms in the run below, so their cause is another. |

With spread rounds and backups, and the smaller zero-filling writes, the p99 was **39 ms** in one run of seed 8312, and 57 ms in one with ZGC workers. Those runs precede the generator's second
change, and include many changes to queries, so no single cause is established. The `varied` workload had 143 ms at a fifth of the rate, with gateway pauses of 130 to 146 ms.
Segment files were removed later.

## Garbage collection in log nodes

Every write and refresh involves every log node, so each node's pauses count. These are single runs of `bench ingest --rate 1000000 --request-rows 4200`, with the
pauses above 1 ms of the last 20 s. The load average differed, so only large factors mean anything.

| Variant | Load average | Sum of each node's pauses, ms | Longest | Resident memory of the three |
| --- | --- | --- | --- | --- |
| Cached entries as separate arrays | 87 | 797 to 1,205 | 100 | 5.3 GB |
| **The cache as one ring buffer** | 45 | 112 to 166 | 58 | 6.1 GB |
| That, with a young generation of 256 MiB and a heap that never shrinks | 54; 107 | 113 to 317 | 59; 32 | 2.5 GB |
| The ring buffer and Shenandoah | Similar | 4 to 24 | 9 | |

Fewer collector threads and a larger young generation alone, with the old cache, left pauses of up to 120 ms. A heap that shrinks and grows costs page faults, which are
expensive in a virtual machine: the event loop's thread spent 0.35 to 0.41 cores in the kernel, and 0.01 to 0.17 with the fixed young generation.

Shenandoah has the shortest pauses, for about 0.15 cores. It is not the default, because some JDK builds lack it, and it was not tested with small heaps or an hour of idempotency keys.

## A large commit

One CSV upload of 12.5M rows, 1.1 GB in the log, ran beside closed-loop clients of other tables. Their medians were 7 to 12 ms before it.

| While | Another table's `INSERT`: median, maximum | Its query |
| --- | --- | --- |
| The upload is read, 16 s | 10 to 13, 561 | 7 to 9, 204 |
| Its parts are staged, 4 s | 79, 148 | 17, 118 |
| Workers read it, 8 s | 12, 165 | 11 to 25, 735 |

The first query of the loaded table took 6.5 s. So a large commit blocks nobody, but it does slow others. That run had 8 MiB of parts in flight, behind which other writes
wait in the connections and the disk queue; the limit is now 2 MiB. Staging during the upload, and reading ahead in the workers, are not built.

## Single-row `UPDATE`

With one commit shard it needs two serial syncs instead of one. On an idle machine, three alternating runs on 8 cores gave these rates a second:

| `bench ingest` | 032aa99f | debf3669 |
| --- | --- | --- |
| Arrow appends | 2.14M, 3.33M, 2.92M | 2.98M, 3.30M, 3.24M |
| Upserts | 2.41M, 2.61M, 2.39M | 3.08M, 3.33M, 3.09M |
| JSON | 1.12M, 1.30M, 1.24M | 1.17M, 1.32M, 1.31M |
| Requests of 10 rows | 2,769, 2,972, 2,361 | 4,815, 5,722, 6,339 |
| `UPDATE` | 2,770, 2,835, 2,130 | 2,135, 2,226, 2,260 |

Half of a log node's samples are in system calls, mostly wakeups: about 14 context switches for each statement. The rate follows the number of serial round trips.

| Option | Result on the busy machine |
| --- | --- |
| One uncommitted record instead of four, and less inlining | 1,227 a second against 1,340 |
| That, one call in flight, and one network thread | 1,307 |
| Small parts in the commit record | Not built. A data shard's replicas need not hold the commit shard, so position maps, trimming and restores would all change. |
| **Read at the cut that planned the statement** | Chosen. The statement ran two cut rounds, one to plan and one to read. |

Only the first write at a shared cut does so. The later writes of a batch still take fresh cuts, which spares them conflicts.
Its gain is not established. At a load average of 250, runs in this order gave 1,247 statements a second with it, 1,764 for 032aa99f, 1,263 without it, and 1,548 with it.

On a nearly idle machine, three alternating runs of 8 s on 8 EPYC cores gave 1,506, 2,523 and 1,513 at 8bafd499, against 2,510, 2,982 and 2,491 at 032aa99f. So it is still 15 to 40% slower.

## Compressed uploads

gzip is decoded by Commons Compress, since the JDK's decoder takes a damaged header of a later member for the end. zstd is not accepted: in a test, zstd-jni's stream
ended normally in a body with a truncated second frame, and half of the rows were committed.

# Catching up at three times the ingest rate

## Problem

At 3M changes a second, two tiering hosts of 4 EPYC cores archived 2.3M rows a second of a backlog, and in another run at best 3.4M events and 1.0M keyed changes.
The target is 8.1M and 0.9M. In the second run the hosts used 2.9 and 1.9 cores, and the second one sent nothing for 10 to 20 s at a time. For part of it, other guests took 39% of the first host.
[tiering-cost.md](tiering-cost.md) has the earlier work.

## Roofline

Each host has half of the backlog and of the backup. The bytes are those of compact entries.

| For each host, at the target | Calculation | Amount |
| --- | --- | --- |
| Received | 4.5M rows of 20 bytes, and 1.5M for the backup | 120 MB/s |
| Sent | 4.5M rows of 14.5 bytes, and the backup | 95 MB/s |
| The tunnel and its kernel work | 0.6 cores at 235 MB/s, and 0.25 at 62 | 0.6 to 0.9 cores |
| The backup in the JVM | Profiled at full size | 0.2 cores |
| Left for a row | 2.9 to 3.2 cores, less the stolen time | At most 700 ns |

Two such hosts exchange 130 to 220 MB/s. So the network suffices only if both directions and the cores work at once, and nothing is downloaded twice.
An event needs about 250 ns to decode, sort and encode, 50 for TLS and sockets, and 70 for one summary. A keyed change needs about 400.

## Method

The earlier figures came from entries of thousands of rows. With the 32 and 16 producers of a full-size run, **an entry has 132 events or 29 order changes.**

A harness generated such entries from the benchmark's streams, backed them up and trimmed the log. One tiering node on 4 cores then archived both tables at once, with periodic compaction.
The object store ran in another process, behind TLS, with 20 ms of latency, 1% failures and 170 MB/s each way. A second harness wrote one slice of 1.3M events on one thread.
Neither is in the repository. The host was a shared 32-core Xeon at load averages of 60 to 270, so CPU times vary by a fifth. Other processes took up to half of the node's cores, so wall times prove little.
CPU times omit the compiler's threads. All runs had entries of the former format.

## Changes

| Change | Its own effect |
| --- | --- |
| Entries below 1,024 rows are merged, one column at a time, and a delete's NULLs are dropped. A column with a tiny dictionary counts as its indexes in the writer's buffer. | One slice: 451, 473 and 515 ns an event became 289, 306 and 365, in 2 files instead of 4. A backlog with a summary: 689 ns a row became 552, in one run each. |
| A keyed pass sorts its keys once, in place of a hash table and a second sort | Its share of the profile fell from about 155 ns a change to 65. With the merge, a change fell from 1,083 and 1,206 ns to 594 and 686. |
| Only as many shards read at once as there are writers | 135M rows took 27.8 s in place of 37.1, at the same CPU time; one run each. Before, the node alternated between downloading and uploading. |
| Each part computes its own cells, those of an append-only table from memory | 25.9 bytes received a row in place of 30.8, and 548 ns in place of 568. The purpose, that no node waits for the task's, needs two nodes and was not measured. |
| The end of a round is estimated from up to 16 samples of 256 KiB | 1.2 bytes less a row. The wall time did not change here; on slower connections, reading a whole shard took seconds in which no writer worked. |
| A dense integer column's dictionary is numbered without probing | The writer's 184, 195 and 213 ns became 170, 180 and 196. |
| A large radix sort starts with its highest digit | Keys: 30 to 33 ns became 24 to 30. 100 rows: 54 to 58 became 17 to 21. 4,096 rows: 10 to 13 became 11 to 14. |
| The compiler options of workers | 14 s of compilation in place of 19, in one run, and the same speed afterwards |

Before and after all of them, except for the round size, the smaller replies and the compiler options, 90M rows with a summary took 739 and 545 ns each, 32.1 and 25.9 received bytes, and 39.3 and 31.7 s.
The second run got only 1.8 cores. `bench ingest --tiering catch_up --rate 1000000` gave 1.60M rows/s on 0.4.0 and 1.99M now, on 9 cores at a load average of about 200.

The following remove waits that the code or the full-size profile showed. None was measured by itself.

| Change | The wait |
| --- | --- |
| An upload leaves its writer thread, within 1/32 of the heap | A writer idled for each file of 20 MB. |
| A compaction fetches its inputs concurrently | It read up to 64 files one request at a time, and held up the table's rounds. |
| A step of an append-only backlog compacts the earlier steps' files meanwhile | All nodes waited for that pass. |
| Steps have 10M rows a shard in place of 4.2M, the first one is shared too, and a part may take 3 minutes | Each step ends with the last uploads, the cells and the commit. At 3M changes a second, the former limit also made each periodic round a backlog, which is not spread. |
| An append-only backlog's shards follow the nodes' speeds in the last steps | A step waited for the host that lost most time to other guests. Keyed shards stay with their key indexes. |
| A read of the offloaded log makes one request for each MiB, concurrently | A reader, also a restarted worker, had the speed of one connection. |
| A log node is asked for 512 KiB also at full speed | This one is for the panels: a reply of 4 MiB delays a log node's others. |

## Wrong guesses and rejected options

- **"The sort by time is slow because late rows add passes."** Starting with the highest digit left it at 32 to 37 ns, against 34 to 37. It is kept for the keys.
- **"`summarizeLongs` takes 8%."** The profiler attributed the following loop to it. A plain loop in its place changed nothing.
- **"No summary covers the live rows."** The profiles on one machine had none. At full size an automatic one did, and its download and aggregation on one node was probably the longest wait.
- **Compressing the offloaded log.** After the compact entry format, little more than the 2 bytes a row of repeated dictionaries would be saved. A block must also keep its size when entries are removed from it.
- **Larger socket writes.** Uploads are written 8 KiB at a time, but the packets at full size had 40 kB.
- **Reading a backlog from the store although the log still has it.** That would spare the log nodes, but a segment is compared with the log only before the trim.
- **Handing out shards one at a time.** 16 shards on 8 writers are two waves, too few to even out.
- **Merging every small entry.** A column that is constant in each entry takes no bits there and up to 64 after the merge, so such entries stay apart.

## What stands in the way

The node is now limited by CPU time, at about 550 ns a row with a summary on the busy Xeon. That is close to all that the hosts have at the target.
Its profile is flat: merging entries 23%, encoding 10%, cells 11%, sorting 7%, gathering 6%, unpacking 5%, and most of the rest TLS, sockets, compilation and collection.

- Steps do not overlap. Between two of them, a node is mostly idle for about 3 s.
- A keyed table's compaction still runs on one node, between its steps.
- A backfill of a summary may aggregate a step's files while it holds the table's lock.
- Each fresh entry is downloaded twice, for the backup and for its round.

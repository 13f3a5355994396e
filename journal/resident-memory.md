# Resident memory, and what analysts and compilers cost a JVM

## Problem

At 1M changes a second the cluster held 83 GB against a target of 32. Each worker had 32 GB for 11 GB of segments.

All figures here are single runs on 32 shared cores of a virtual AMD EPYC, at load averages of 30 to 220. Sizes and compile times mean something;
latencies do not. Unless stated, the command is `bench dashboards --fill import --scale 0.02 --change-rate 150000 --query-rate 600 --heap 24GiB`.

## Where it goes

| A worker with a heap of 5,700 MiB | MiB |
| --- | --- |
| Resident | 7,506 |
| Heap pages | 4,890, for 1,400 to 1,800 after a collection |
| Of those, the archive's caches, and views | 657, and 186 |
| Other anonymous memory | 2,066, of which tails and segments are 1,884 |
| Mapped files | 387 |

We suspected the allocator and dead segments, but those are under a tenth. The heap is the excess. G1 sizes its young generation up to 60% of
the heap, and starts marking only when the old one is nearly full, so every page of the maximum heap is touched sooner or later. At full load that maximum is 16 GB
for a worker, and 4 GB for a log node whose live data here is 250 MiB.

| Option | Verdict |
| --- | --- |
| A smaller maximum heap | Not built: it is also every request's limit. |
| Let G1 shrink the heap | Not built: [touching a page again](worker-latency.md) costs up to 5 s a GiB on this virtual machine. |
| A fixed, low marking threshold | Not built: a node with more live data than that would mark without pause. |
| ZGC with `SoftMaxHeapSize` | Not run. It would also remove the pauses, but its heap is shared memory, which has no huge pages on this machine. It is still the next candidate. |
| Limit the young generation, and mark when the old one has grown by half | Chosen. Resident memory is then the peak of each generation, whatever the maximum. |

| Resident MiB | Before | Only the young generation limited | Chosen |
| --- | --- | --- | --- |
| Log node | 1,786 | 1,068 | 1,119 |
| Gateway | 2,196 | 1,719 | 2,295 |
| Tiering | 2,845 | 3,053 | 2,839 |
| Worker | 7,439 | Not limited | 7,506 |

Only the log nodes gain at this size, where the other heaps are hardly larger than their need, and the last run had a longer backlog in its cold start.
The gain of the workers at a maximum of 16 GB, about 10 GB each by the rule above, was not measured.

## Off-heap memory beyond its budget

At 3M changes a second, a worker of `sonmar configure` had 30.3 GiB resident against budgets of 24.8 GiB, and its host thrashed. The budget counted the bytes that `malloc` returned,
and not the free space between them. Segments of 0.2 to 10 MB live for seconds or minutes, and are written by many threads, so each arena grows to its own peak.

A program replayed such sizes and lifetimes through `SpillableMemory` on 48 threads, with 1,750 MiB live and at most about 2,350 MiB allocated, including what awaited collection.
These are single runs on a busy AMD EPYC, and include about 130 MiB of the JVM.

| Allocator | Resident MiB after 1, 2 and 3 lifetimes of the longest segments | Verdict |
| --- | --- | --- |
| `malloc`, as in `configure` and `node` | 2,583, 3,312, 3,464 | 1.4 times the allocated bytes, and still growing. At a budget of 11 GiB that is most of the 5.5 GiB. |
| `malloc` with 8 arenas and huge pages, as in `cluster start` | 2,377, 2,783, 2,882 | It needs an environment variable, which only a launcher can set, and still has no bound. Removed. |
| **Best fit in one reserved range of huge pages** (`NativePool`) | 2,301, 2,568, 2,670 | Chosen. The range is the budget, so fragmentation is within it: what does not fit spills to a file. |

Workers at 3M changes a second confirmed it: with `malloc`, two of them had 3.0 and 4.5 GiB resident beyond a committed heap of about 6 GiB and 6.6 GiB of allocated bytes.
With the pool, each of twelve had 0.5 GiB beyond its heap and its pool, and the pool was 2 to 13% above the most that a sample saw in use. None spilled, with up to 10.2 GiB in the pool and 19.6 GiB resident.
In one run of each version of [the command below](#garbage-of-ingest), the pool had 4,184 MiB resident after 4,132 were seen in use, and both workers peaked at 16,926 MiB, against 17,840 with the tuned `malloc`.

Pages that stay free for 45 to 90 s return to the operating system. The spill files already had such an allocator, and now share its code.

`configure` also gave a worker's heap more than its off-heap budget, although the rows are off heap: with 32 GiB, 6.8 GiB of segments. It now uses the ratio of `cluster start`, which gives them 9 GiB within the same total.

## Tails that were read twice

The log nodes sent more than their readers explained. Counted by connection, without analysts, they sent exactly six copies of 22 to 27 bytes: to two followers, two serving groups, tiering and the backup.
We wrongly concluded that the rest was the last two, which come in bursts. We had also suspected that a tail overtakes its shard's long poll and fetches entries again; that did not happen even under overload.

At 3M changes a second with 40 analysts, all 16 workers received an extra 100 to 400 MB about once a snapshot, and half of their tails' CPU time was in long reads, with scans as the visible caller. Analysts' queries took up to 52 s, and
reached the workers after `worker.tail-retention`, so each worker rebuilt the tail of the earlier snapshot. Its replies of 4 MiB share the connections and the decoders with the newest changes, for which every refresh waits.

| Periods of 5 s in one run | Count | Median of the panels' p50, ms | Of their p99 |
| --- | --- | --- | --- |
| Tiering and the backup receive under 110 MB/s | 21 | 37 | 116 |
| 110 to 200 MB/s | 33 | 41 | 163 |
| More | 24 | 43 | 130 |
| Workers read a tail again | 25 | 58 | 246 |

| Option | Verdict |
| --- | --- |
| A longer fixed retention | Not built: each minute is 1.5 GB on a worker at 1M changes a second, also without analysts. |
| Keep what the gateways' pins need | Not built: every worker would watch ZooKeeper, and one idle transaction would hold all tails. |
| Smaller replies for an old tail | Not built: it would still cost the bytes, and slow down saved cuts in the offloaded log. |
| **Twice the longest delay of the scans of the last ten minutes, up to 8 times the setting** (`TailRetention`) | Chosen. The first such scan still rebuilds the tail. Its gain was not measured alone. |

## Garbage of ingest

A worker's young collections pause every refresh, and their frequency follows its garbage. The command is `bench dashboards --fill import --scale 0.01 --change-rate 300000 --query-rate 320 --analysts 0 --heap 16GiB`, on 8 cores of a busy AMD EPYC.
We had expected queries to allocate most. But 72% of a worker's 560 MB/s came from tails and segments: 1,350 bytes for an event of 22.

They were temporary arrays. Those of a batch now come from a recycling pool. Those of a whole segment or chunk come from a `WeakPool`, whose idle objects die in each collection, so that they are neither copied nor resident.
One thread ran the four stages on entries of 350 rows. The segments' bytes were identical; times are the range of three pairs of simultaneous runs.

| For each event | Bytes before | After | ns before | After |
| --- | --- | --- | --- | --- |
| Appending to the tail, and sealing | 335 | 164 | 77 to 92 | 76 to 84 |
| Writing the changes as a segment | 209 | 63 | 60 to 72 | 58 to 64 |
| Merging those | 59 | 3 | 39 to 47 | 36 to 40 |
| Writing a partition | 56 | 3 | 34 to 46 | 33 to 36 |

The long poll also kept 4 MiB of each shard's entries, which every collection copied. An entry is now released by its first read; that was not measured alone.
Messages and batches were later encoded in such buffers too, which was not measured.

| A worker, over 50 s | Before, four workers in two runs | After, two in one run |
| --- | --- | --- |
| Garbage, MB/s | 518 to 660 | 236 and 245 |
| Young collections | 27 to 42 | 15 and 23 |
| Share of the time in pauses | 1.5 to 2.2% | 1.0 and 1.6% |

The later run also has changes to refreshes. Its p99 was no better, 86 ms against 69 and 76, on a host whose other load varied.

## Heaps of configured nodes

`configure` set only a maximum heap. At 3M changes a second, G1 kept a log node's heap at 300 to 650 MiB, and paused it for 1.1 to 3.2% of the time; whenever one happened to grow beyond 850 MiB, that fell to 0.2 to 0.8%.
A refresh needs the newest entries of all six. Workers and gateways also began at about 512 MiB, and paused for up to 4% and 9% of a cold start. Configured nodes now start with their whole heap and a bounded young generation, as local ones do. The gain is inferred from those periods.

## What stands in the way of 32 GB

| At 1M changes a second | GB | Why it stays |
| --- | --- | --- |
| Segments of both serving groups | 22 | About 18 bytes an event, bit-packed. Up to 12% of their budget for each table is changes, which are also in partitions; at that rate they cover only about a minute. |
| Tails | 3 | Scans and repairs of changes read them. |
| Segments that await collection | Up to 6 | Halving that doubles the concurrent cycles, each with a remark pause: 32 ms on average with four collector threads, mostly for unloading code. |
| Young generations of both workers | 4 | A smaller one pauses more often. |

Only the first row was measured at that rate; the others are computed. The four already exceed the target, which therefore needs one copy of the segments, or freeing without the collector.

## Analysts

Four analysts made each worker allocate 3.6 GB/s, and pause for 2% of the time, 7 ms at the median. In an allocation profile of a later run, at least 55% of the bytes were theirs.
The largest sites were the growth of group tables (about 25% of all bytes) and a join's output columns (7%). Neither is changed.

With a load average above 100, a third of the pause time was the wait for a safepoint, up to 260 ms: a scan thread of low priority that has no core stops all others.
At a load average near 30 it was at most 4 ms.

Commit 1008477f let only three scans of over 512K rows run at once beside refreshes, to bound the live group tables. One pair of runs with 400 analysts, 30,000 changes/s and
400 queries/s showed no gain: workers paused for 5 to 9% of the time without it and 9 to 13% with it, and the p99 was 343 against 544 ms. The load averages were 147 and 214,
so the pair shows no loss either. It is removed until it has been measured on an idle machine.

## Compilation

| Core-seconds of compilation in the first 80 s of load | Default | `-XX:FreqInlineSize=100 -XX:InlineSmallCode=800` |
| --- | --- | --- |
| Worker | 20 to 25 | 14 |
| Gateway | 25 to 26 | 16 |
| Log node | 10 | 7 |
| Tiering | 10 to 11 | 7 |

The default has two runs. With the options, the allocation profile showed no boxed vectors, and no role but the metadata nodes and the object store, which
did not have them, took more CPU time for an event. They are not adopted: the machine was too busy to show a loss of 10% in steady state, which would cost more than the start gains.

# What a cold start spends

## Problem

At 1M changes/s on 32 EPYC cores, a cold start failed about 171,000 panels and took 85 to 120 s, with or without analysts. The guesses were lock contention, duplicate first executions and
work for clients that had gone. It was CPU time, much of it wasted.

All figures below are single runs on 8 pinned Xeon cores of a machine with a load average of 60 to 130, so differences under 20% mean nothing. The load was 100,000 changes/s and 1,200 queries/s,
over a window of 54M rows. CPU times are those of both workers, by async-profiler. The compiler's share is four times what it is on 32 cores.

| Work until recovery | Core-seconds | Grows with |
| --- | --- | --- |
| JIT compilers | 100 | Nothing |
| Loops that await the optimizing compiler | About 35, in a run at twice the rate | The number of threads |
| First executions | 79, for 4.5 billion selected rows | Rows times distinct wide panels |
| Steps that catch up | About 50, for 1.4 billion rows | Rows times the backlog |
| Loading the window | 25 | Rows |

Of the first executions, counts and sums over a region, a channel or everything took 24, joins 16, the panels of single stores 15, sketches 11 and top products 10.

## The compiler

A Vector API loop is about 100 times slower until C2 has compiled it. A scalar loop of three lines took 27 core-seconds after one restart, probably because all threads update its profile counters. Both wait in C2's
queue, behind large methods of the request path. While that queue is long, HotSpot also compiles new methods without profiling, so they cannot even enter it. More threads make all of this worse, which explains why
an earlier trial with fewer carrier threads helped.

| Workers' options | Compilers, core-seconds | No panel fails after | Worst 5 s p99 when a worker returns |
| --- | --- | --- | --- |
| None, with 3 C2 threads | 91 in 60 s | Over 60 s | Not run |
| No profiling delay; vector loops compiled early, in the foreground and by themselves; 4 C2 threads | 103 | 80 s | 6,681 ms |
| Those, with `FreqInlineSize=100` and `InlineSmallCode=800`, also on the gateway | 48 | 65 s; 45 s in a run at a lower load average | 1,799 ms |

Workers, scanners and gateways have the last row's options, apart from the thread count. The second row removed the uncompiled vector loops from the profile, but its effect on the recovery was not shown.
`bench scan --scale 0.02 --tier archive` gave 4.20 times DuckDB's rate with the smaller inlining limits, and 4.20 without.

A new worker now also steps each view from one checkpoint to the next, until its compiler is mostly idle or for 20 s, before it reports itself warm. A synthetic training run was rejected: it
would compile for other types and branches than the workload's. Tails decode on half of the carrier threads at most, since virtual threads are not preempted.

## The backlog

A backlog makes its own requests expensive. A refresh whose literals are 20 s old reads 20 s of rows at each edge, which is 7% of a first execution.

| Cause | Rule |
| --- | --- |
| Each delayed refresh made a new copy of the view, and stepped it back by its whole delay. | The copy stays for 5 s, and the next delayed refresh steps from it if that is shorter. |
| The refreshes that had awaited a first state resumed in any order, so the view moved back and forth. | They step in the order of their windows. |
| After a failover, every wide view read up to 18 s of rows in the same second. | A view sends a checkpoint once its steps have cost 20 times as much as one. |
| Each load's partitions have their own positions, and a first execution reads the late rows once for each. They were folded one load at a time, behind the other loads. | 16 are folded at once. |

Unit tests count the rows or the checkpoints of the first three. The noise of the machine hid their separate effects under load. The fourth follows from the code, and needs about 70 loads to matter.

## A restart of all workers

The restore of the saved views took 14 s, of which about 1 s was its own CPU time. Requests stopped waiting after 10 s, so they could open the stores at a newer snapshot than the saved states need.
A wait of 25 s was reverted: it also held every request while the object store was silent, and `IsolatedWorkerTest` failed. The listing now has the timeout of 10 s, and the rest that of 25 s. On 8 saturated cores the restore of 2,800 views later took 9.9 s, although a new JVM decodes and plans 2,635 in 1.8 s of CPU time. The two workers also sent each other the views that both had just restored, until a timeout of 30 s; only a worker that has been warm does so now.
A worker whose peers have all just started no longer waits for its compiler either, which had kept it out of service for 11 to 13 s.

## One worker fails

With all of these changes, at 60,000 changes/s and 600 queries/s, no panel failed in these phases of one run. Each figure is the worst p99 of a 5 s period, in ms; it was about 30 between the faults.

| Fault | During it | Afterwards |
| --- | --- | --- |
| A worker runs a twentieth of the time | 410 | 64 |
| `ADD COLUMN`, and then its drop | 296 | 58 |
| A worker is killed, and returns with an empty disk | 107 | 209 in its first 25 s |

The machine then stalled, so the run did not show that worker taking its views back, nor the restart of all workers.

## What did not pay

| Trial | Result |
| --- | --- |
| [Segment files](segment-files.md) | They delayed the log, and shortened only this restart. |
| Reordering a segment's columns together, as bit fields of 64-bit words (bb055cf0) | 116 to 119 ns a row against 120 to 128, in three alternating runs of one thread. Two scatters replace 14, but each column then makes two passes over 4 MB. Reverted. |
| A circular scan, in which all long jobs read each segment together and share its bit slices (c709beb2) | 308 wide first executions over 105M rows took 20.2 core-seconds against 21.1, and 20.4 with an LRU index cache; 19.7 against 21.0 in another pair. Building slices is under a tenth of their time, and all jobs would end late together. Reverted. |
| `-XX:Tier4LoadFeedback=1000`, so that a long queue does not raise C2's thresholds | 73,268 failed panels against 70,838. The hottest loop was queued at once, and waited there for 11 s. |

## What remains between this and 30 s

The window is now [written once](segment-loads.md). The scans that fill cubes also moved from the lowest thread priority to that of loads, since the holiday panels that wait for them hold connections too. That follows from the code, and was not measured.

This is the last run of that entry: both workers' core-seconds in its first 50 s, for a window of 81M rows and 600 queries/s.

| Work | Core-seconds | At 1M changes/s, extrapolated by rows |
| --- | --- | --- |
| First executions and the steps of the backlog | 50 | 330 or more |
| JIT compilers | 50 | 50 |
| Garbage collection | 22 | Unknown; the heaps were 4 GB |
| Reading, writing and folding the loaded rows | 17 | 110 |
| Other scans, previous versions and the object store's client | 24, much of it not yet compiled | Unknown |

The client serves its newest panel first, so no panel fails only if the whole backlog has drained after 30 s. 32 cores have 960 core-seconds in that time. A steady load of 24 cores leaves 240 of them, and the table has over 490.
**So the target needs first executions that read no rows, or half the steady load.** No single loop is left: in a harness, sums on bit slices took about a quarter of the first executions, and sketches, products, joins and single stores each a tenth to a fifth.
One pass for all literals of a shape would save about 55 core-seconds by our estimate. It was [built later](first-executions.md) for counts and sums.

With fewer cores than nodes, the compilers share their worker's priority. In two such runs at 250,000 changes/s they got 0.15 to 0.3 cores for each worker in the first 20 s; in the second, about half of the Java samples were not yet compiled by C2.
On 8 cores, a restart of both workers was no faster than a first start: in one run, 21,397 panels failed in the 50 s after it, and the compilers took 58 core-seconds of the first 40 s.

## Not done

- Top products and distinct counts still make one pass for the company, one for all regions together, and about half of one for each channel.
- Slow wide panels hold all of a client's connections, so the panels of single stores fail with them.
- Workers of `sonmar configure` were about 5.5 GiB above their heap and off-heap budgets at 3M changes/s. [Fragmentation in `malloc`](resident-memory.md#off-heap-memory-beyond-its-budget) was later confirmed.

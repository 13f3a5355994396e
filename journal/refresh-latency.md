# The stages of a refresh, and its p99

## Method

A throwaway build put a timer at each stage boundary of the gateway and the workers, and joined the two by the call's ID. The JVMs logged their safepoints on the same clock.
All runs are `bench dashboards --fill import --scale 0.01 --query-rate 1200` on pinned cores of a virtual Intel Xeon, at load averages of 60 to 130. Other work
had a lower priority, but still delayed whole seconds. Latency is from the gateway's read of the query to its write of the result; the load generator's own p99 was within 3% of that.

## Where the time went

One run of 45 s at 426d4b67, with 330,000 changes/s and two analysts on 16 cores. Times are ms. The floor is an estimate for that rate on an idle host.

| Stage | Floor | Mean | Mean from p98 to p99.8 |
| --- | --- | --- | --- |
| Parsing, planning, and writing the result | 0.05 | 0.3 | 0.4 |
| Waiting for a batch, and the cut round | 0.1 | 5.2 | 8.0 |
| The call, outside the worker's handler | 0.1 | 3.0 | 24.5 |
| Waiting for the log's changes | 0.1 | 5.0 | 54.4 |
| Planning and scanning the delta | 0.2 | 1.8 | 11.9 |
| First executions, applying the delta, and the output | 0.05 | 0.5 | 4.4 |
| Merging, and both calls of a holiday panel, which were not divided | | 2.5 | 29.1 |
| Key lookups | | 0.4 | 2.8 |
| Total | 0.6 | 18.7 | 136 |

We had expected slow stages. But the tail consists of stalls, which show in whichever stage is running:

- **Each worker was in a G1 pause for 2% of the time,** 21 ms on average, and for 4% with a smaller heap. That alone puts a pause, and the backlog after it, into the p99. Analysts are not the cause: a run without them had the same share.
  A collection copied about 130 MB. Gateways paused for 0.7%, and log nodes for 0.4%.
- **The top of the hour** delayed all holiday panels for 0.4 s in this run, and 2.3 s in another. With fewer than 2M rows they have no cube, and only cubes were prepared for the next hour.
- **Tiering rounds.** The tiering node's threads ran at nice 13, but its collector's, one for most cores, at nice -4. Each of its pauses took those cores from the workers, which run at nice 4.

## Each change

Separate runs differed by more than any change gains. So one run switched between six variants every 1.3 s, each of which adds one change. It had 130,000 changes/s, 40,000 of them keyed, on 8 cores, for 117 s.
The table has the 6 of 16 cycles in which no variant's median exceeded 17 ms, about 8,300 queries for each. Means and percentiles are in ms; cores are those of the gateway and both workers in all cycles.

| Variant | Mean | Mean without the cut | p50 | p99 | Wait for events | Wait for orders | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 10.5 | 7.5 | 8.1 | 45 | 2.2 | 6.2 | 4.50 |
| [Changes are read on arrival](change-reads.md) | 9.2 | 5.2 | 8.6 | 37 | 0.7 | 1.6 | 4.36 |
| Short reads of the tails use no other thread | 10.8 | 6.7 | 8.9 | 61 | 1.4 | 3.1 | 4.63 |
| Previous versions are read from tails and files at once | 9.0 | 5.0 | 8.4 | 39 | 0.6 | 1.9 | 4.54 |
| No wait for a batch | 6.5 | 5.4 | 4.4 | 35 | 0.8 | 2.1 | 4.60 |
| [Early hedges](hedged-calls.md#early-hedges) | 5.8 | 4.6 | 4.5 | 24 | 0.7 | 1.9 | 4.74 |

A p99 here rests on about ten pauses, and the third row met the longest ones. The first row's batches are too small, because their size follows the previous second; its cut took 3.0 ms, and that of the next three 4.0.
The other ten cycles show nothing but the host: p99s of 110 to 360 ms over all cycles, the worst for the last two variants, which met the top of the hour.

- Short reads without other threads took the median read of events from 0.9 to 0.5 ms, with no gain in the totals. They stay, because they start 16 fewer threads for each read.
- Reading both kinds of previous versions at once gained nothing: 7.5 ms a read before, and 7.7 after. It is commit 693514bf, and was removed again.
- `query.max-batch-delay` is now 2 ms instead of 8, so batches begin at 4,000 queries/s. [The delay had saved 9%](request-path.md) of the path's CPU time, and here 1% of all, which is within the noise. The highest query rate was not measured again.

The collectors of tiering and the object store now have their role's priority. That was not measured, since other work on the host competes in the same way.

## At full load

Single runs at 1M changes/s and 2,400 queries/s with four analysts, on 32 idle AMD EPYC cores, for 35 s. The later version also has changes to views, tiering and the log, and the seeds differ, so the gain cannot be divided among them.

| Version | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Before (fa16d355), two runs | 17.2 and 16.1 | 130 and 92 | |
| After | 12.2 | 76.5 | 134 |
| The same, with ZGC and `-Xms16g` on the workers | 15.1 | 111 | 232 |

**The target of 50 ms is missed.** We had expected ZGC to win, since it has no pauses. Its workers took 0.6 more cores and 10 GB more memory; why its p99 is higher is not known.

## Overlapping cut rounds

On separate hosts the cut took 7 ms, and 23 ms when they were busy. A gateway ran one round at a time, so a query waited for half of the running round before its own. A query now starts another round if the newest is 2 ms old, up to four.
A round also answers the waiters of earlier ones. Across a change of leader, a later round can hear of an older record than an earlier one did. It then returns the earlier one's result, because the table versions must not skip the records between the two.

These are 20 simulated seconds of the production log, with Poisson arrivals of 400 queries a second. Each message has a uniform delay.

| Longest delay, ms | Mean, before and after | p99 | Rounds a second |
| --- | --- | --- | --- |
| 1 | 1.4, 1.4 | 2.9, 2.9 | 367, 367 |
| 4 | 6.7, 5.6 | 12.0, 10.7 | 204, 265 |
| 12 | 20.6, 14.2 | 35.7, 23.7 | 75, 231 |

The cost is up to four times the rounds while they are slow, and never more than one for each query. Nothing changes on loopback.

## What gained nothing

We believed that a woken thread waits for the time slice of a scan thread. A C program woke a thread at nice 10 on the core of a busy one at nice 19, 600 times in each of three runs, on Linux 7.3:

| The busy thread | p50, µs | p99, µs |
| --- | --- | --- |
| Default policy | 5 to 7 | 20 to 22 |
| A slice of 20 ms | 5 to 7 | 21 to 25 |
| `SCHED_IDLE` | 9 to 10 | 920 to 2,502 |

Neither is used. The test does not show where the kernel places several threads that wake together.

The gateway still folds and bounds each query. That is 16% of its query code, about 80 of 480 µs, in a profile in which no other step has more. A cache of it would need a proof, for each rewrite, that it holds for other constants. It was not built.

## What is left

Key lookups have a tail of their own: 7% of them took 20 ms or more, mostly without a pause, which is the object store's latency. The deletion vectors of a new snapshot are the likely cause.

The mean is about ten times the floor. The slowest queries now are mostly those that get no hedge and meet a pause: large states, long scans, key lookups and first executions.
The stages were not timed at full load, where the median is three times that of these runs.
Group sizes (`cache.replica-count`, `cache.worker-count`) have still not been compared.

## Runs at full load

The command is that of the docs, on 32 idle EPYC cores, with warm-ups of 90 to 130 s. Only the first two rows alternated with each other. Latencies are in ms.

| Commit | Options | p99 of each run | Acknowledgement p99 | Panels failed in the cold start |
| --- | --- | --- | --- | --- |
| 032aa99f | | 117, 129, 113 | 188 to 271 | 105,000 to 130,000 |
| 43339488 | | 121, 115, 100 | 568 to 7,021 | 176,000 to 181,000 |
| fa16d355 | | 130, 92 | 154 | 171,000 to 172,000 |
| fa16d355 or 27387bfd | No analysts; the second also without a batch delay | 182, 117 | 210, 149 | 171,000, 143,000 |
| d691fd65 | | 106, 75, 70 | 34 to 42 | 94,000 to 148,000 |

Without analysts, the nodes used 18 cores and the p99 was no lower. So stalls set it then, not a shortage of CPU.

The varied workload at 200,000 changes/s had a median of 722 ms at 27387bfd, where 12% of the panels failed, and of 72 ms at 04ea9f46, on another seed. Release 0.2.0 or an earlier one had p99s of 137 to 17,629 ms on six seeds
after a warm-up of 150 s, and medians of 16 to 96 ms. With 0.55 of the standard workload's history, it had p99s of 171 to 489 ms.

## Full load at d691fd65

Three runs of the standard workload on 32 EPYC cores, with 110 s of warm-up and 45 s measured, had a p99 of 106, 75 and 70 ms, and 94,000 to 148,000 failed panels in the cold start. With 100 s and 35 s, two runs of 8a3d83f7 had 141 and 121,
as [the later commit](../docs/performance.md#dashboards-on-one-machine) has, so the figure depends on how long ago the cold start ended. The varied workload at 200,000 changes a second had a p50 of 72 and a p99 of 1,196 at 04ea9f46.

The steps' lower CPU time in [the harness](bit-sliced-cells.md) does not show on one machine: the workers use 17 cores before and after. The analysts share those cores, and completed no more queries. We did not find where the saving went.

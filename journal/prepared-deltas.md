# The fixed cost of a delta

## Problem

Each refresh runs on every worker of its group. At 3M changes/s with groups of 8, rows took a third of a worker's CPU time, and the fan-out another third.
Each delta was encoded for each peer, decoded there, and compiled twice, once for the added rows and once for the removed ones. A join's index was built each time too.

## Method

Whole clusters and the load generator ran on 8 pinned cores of a busy virtual AMD EPYC:

```sh
bin/sonmar bench dashboards --fill import --scale 0.002 --change-rate 20000 --analysts 0 --heap 14GiB --warm-up 70s --duration 25s --query-rate 2400
```

The group of 4 has `--query-rate 1600 --workers 4 --set cache.replica-count=1`. Shares are of async-profiler's `ctimer` samples in 20 s. **Each figure is one run,** the cores were nearly saturated,
and the later builds also have changes to scans and scheduling. So only the shares of the named code can be attributed. No checked answer was wrong.

## Each change

| Change | Share of | Before | After |
| --- | --- | --- | --- |
| A panel's fragment, template and table are `@Interned`: encoded once, and decoded once on each peer | The codec on workers, in the group of 4 | 12.0% | 7.2% |
| Each worker keeps a `PreparedScan` of the fragment | Compilation on workers, in groups of 1 and of 4 | 4.4% and 5.2% | 1.1% and 1.8% |
| A standby keeps its panel from one checkpoint to the next | Checkpoints, in groups of 1 | 4.5% | 3.4% |
| That, and a view's plan builds its fragment on demand | Analysis and binding of panels, in groups of 1 | 2.2% | 0.8% |
| Both, the interned tables, and smaller pools and join buffers | MB that a worker's young collection copies, and that both allocate in about 7 s | 26 to 31, and 4,290 | 22 to 24, and 3,940 |
| The hedges' timer wakes only at the earliest pending deadline | Timers on the gateway; all of its scheduling | 2.3%; 14.2% | 0.4%; 10.3% |
| `DeltaFanOut` has no thread for each peer | Scheduling on workers, in the group of 4 | 5.3% | 4.2% |

**The totals hardly moved.** The compilers were still busy in these intervals, and took more in the later builds.

| Run | Gateway's cores | Workers' cores | Of which JIT | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Groups of 1, before | 1.79 | 2.85 | 8% | 17 | 171 |
| With all but the fan-out | 1.72 | 2.81 | 11% | 17 | 106 |
| Group of 4, before | 1.31 | 4.05 | 13% | 53 | 233 |
| With all but the fan-out | 1.31 | 4.15 | 21% | 64 | 257 |
| With it, and [the wait for arrival](change-reads.md#waiting-for-arrival-first) | 1.37 | 4.02 | 16% | 50 | 326 |

Two changes have tests and no measurement:

- A window such as `now() - t < interval '1 minute'` or `t::date = CURRENT_DATE` stayed in the template, so the gateway and the owner prepared a new panel at each refresh. Every exact window now leaves it.
- A gateway adopts a snapshot at once, and a store preloads it 2 s or more later. Meanwhile key lookups fetched its deletion vectors and compacted files. `LookupPreloader` repeats them when the catalog changes.

A prepared scan retains 8.9 KB for a panel without a join, and 45 KB with a join of 2,000 rows, without the form for cells. The first weights were 15 and 157 KB, with which the group of 4 could not keep all of its 7,300 panels.

## Preloads in batches

At 3M changes/s in groups of six, an owner made 6.8 peer calls for each step instead of 5. The others were preloads: each checkpoint made its standby send an empty delta to every worker of its group, with the whole
fragment and its join rows, encoded for each peer. A preload only records columns and filters, and starts loads that are due in 30 s. It now has the columns and bounds alone, and `PreloadBatcher` sends one message to each worker every 500 ms.
Skipping preloads that repeat another view's columns and times was not built: we estimated that half would remain.

Two runs of `--workers 6 --query-rate 600 --change-rate 20000 --scale 0.002` on 9 shared Xeon cores switched between the versions every 3 s, for about 21,000 steps of each. The groups had three workers.

| | Calls to peers for each step | All of the workers' Java threads, ms of CPU for each step |
| --- | --- | --- |
| Before | 2.54, 2.54 | 4.39, 4.41 |
| After | 2.01, 2.01 | 4.33, 4.14 |

The CPU time includes following the log. Its gain of 1 and 6% is close to the noise of these runs.

## Options that were not built

| Option | Reason |
| --- | --- |
| Send a fragment's hash, and the fragment on request | The bytes are 1 to 5 KB, and their encryption and copying at most 3% of a worker. A miss would cost a round trip, and each delta may go to either group. |
| One message for all waiting deltas of a pair of workers | The transport already joins those that wait. With 150 refreshes a second for each owner, a further delay of 5 ms would collect fewer than one. |
| Place a dashboard's panels on one owner, so that their deltas form a burst | The gateway does not know which literal names the dashboard, and the panels arrive at different gateways. |
| Replay a single-table panel on the gateway without folding, bounding or planning | All of `PlanExecutor` is 38% of the gateway: folding 4.7, bounds 3.5, the panel's ID 3.5, the call 6, merging and sorting 5. We estimate that a replay would remove 11, or 0.2 cores at 2,400 queries/s. Holiday panels, a third of that code, have constants that move inside their joins. |
| Cache the fragment of an equal folded aggregation | An estimated 4 to 5% of the gateway, after the cost of the key. |

## What all requests wait for

Key lookups do almost no work, and had the p99 of all other classes, within a sixth. In groups of 1, a refresh's mean of 22 ms was 4.9 for the cut, 2.0 for a worker's thread, 5.9 in the worker, and 7.1 in the call outside its handler,
which includes pauses before the request is read. Applying the delta and reading the output took 0.05 ms. Each worker paused about once a second, for 10 to 70 ms and at most 169.

We guessed that promotion into untouched pages makes those pauses: the first touch of a MiB takes 2.4 ms on this machine. That was wrong. Pauses at a new peak of the heap averaged 28 to 33 ms and the others 32 to 39,
and they had no system time. A pause took 20 to 50 ms of CPU time on four threads, and about as long on the clock. So the collector's threads wait for cores, like every other hand-off.

## What stands in the way

A delta still costs about 400 µs on each worker, against [an estimated floor](prepared-panels.md#roofline) of about 40. The profile is flat: scans 23%, the transport 15%, reads of the changes 6%, finding stores and segments 6%.
Only fewer deltas would halve it. That needs the rows of one store on one worker, which is a shuffle of every change, and was not built.

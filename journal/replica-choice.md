# Choosing between the replicas of a shard

## Problem

A refresh waits for all workers of its group. At 3M changes a second, [its latency followed the slowest one](where-the-time-goes.md#a-refresh): the p50 of a call to a view was 36 to 84 ms in periods in which a host lost 29 to 41% of its CPU time
to other guests, and 24 ms when none lost 10%. Both groups usually had such a host, so turning to the other group did not help, and none was slow enough for the [status polls](hedged-calls.md).

## Options

A delta is a pure function of its request, and both groups hold the same rows.

| Option | Verdict |
| --- | --- |
| Send each part to both groups, and take the first | Not built. Messages and planning are a third of a worker's CPU time, and would double. |
| Choose a group for each shard | Not built. The groups divided the shards differently, so a refresh would call up to 16 workers, each of which would filter its segments by shard. |
| Divide the shards by the workers' ranks, so that the groups agree | Not built. By our estimate a loss would move almost twice the shards, and some workers would hold two whole sets. |
| Hash the workers' configured numbers in place of their names, and choose between the two owners of each part | Chosen. A loss moves as little as before. |

The choice uses the caller's own calls: their geometric mean latency, or the worker's silence if that is longer, times the pending calls. The requests that follow each checkpoint stay in their group, which keeps an avoided worker's rows current.

## Result

The choice was switched on and off every 30 s in one run on 16 workers. Five busy loops ran on one worker's 8 cores for three minutes. The figures are of all gateways' calls to views, in ms.

| Period | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Choice | Off | On | Off | On | Off | On |
| p50 | 30 | 23 | 38 | 26 | 41 | 24 |
| p99 | 238 | 107 | 370 | 118 | 249 | 149 |

The slow worker computed 30% fewer deltas, and their mean fell from 24 to 11 ms. All workers together used 59.1 cores against 57.7.

In the nine periods before that, without the loops, the p99 was 249 ms with the choice and 309 without, which is within their noise. Two of the three slow hosts were each other's replicas, and the choice cannot help then.
It does not apply to groups of one, or while the groups differ in size. A slow worker also still owns its views.

## Hedging a late part

The choice helps only the calls that start after a stall has shown. At 3M changes/s on hosts that lost up to a quarter of their time, a peer's delta had a mean of 16 ms, and the slowest of the group 37.
[Early hedges](hedged-calls.md#early-hedges) were off, because the median exceeded 17 ms.

| Option | Verdict |
| --- | --- |
| Hedge after a multiple of the peer's mean | Not built. Deltas differ a thousandfold in their rows, so the costliest would always run twice. |
| Hedge after three times the duration of the delta's own median part, and at least 6 ms after that part | Chosen. Many rows or a late log delay all parts alike. |

Hedges are limited to a tenth of the calls, to replies of 64 KiB, and to medians of 25 ms. The owner's own part is not hedged, since it runs on the calling thread.

Each run had two groups of three workers on 9 shared Xeon cores, at 600 queries/s, and switched every 3 s. In the second, SIGSTOP paused each worker for 30 ms about once a second, as its collector does at full load.
Times are those of the group's delta, in ms, over about 21,000 steps.

| Run | Hedges | Mean | p50 | p95 | p99 | p99.9 | Hedges for each step | Of which won | CPU ms for each step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No pauses | Off | 4.3 | 3.0 | 11.4 | 28 | 58 | | | 4.33 |
| | After the fastest part | 4.4 | 3.0 | 11.2 | 30 | 66 | 0.063 | 37% | 4.42 |
| Pauses | Off | 4.4 | 2.6 | 15.0 | 35 | 56 | | | 4.14 |
| | After the median part | 3.6 | 2.6 | 9.4 | 21 | 43 | 0.040 | 85% | 4.34 |

So they gain nothing while all workers wait for the same cores, and take 40% off the p99 when workers stall one by one, for 2 to 5% more CPU time. The final rule was not run without pauses.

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

# Work moves only to a warm worker

## Problem

Gateways avoided a group for 40 to 100 s after one of its workers had joined, and `/health` passed after the first maintenance step. Neither knew whether the worker had
any rows. A model tester ran 100 refreshes a second over a window of 12M rows on 4 workers, with an object store of 12 MB/s:

| Procedure | Failed refreshes at 0.3.0 | Now | Downloaded, before and now |
| --- | --- | --- | --- |
| A rolling restart that awaits each `/health` | 2,466 of 4,521 | 0 of 6,720 | 302 and 505 MB |
| One more worker in each group | 343 of 5,089, and 566 of 6,056 | 0 of 4,652 | 432 or 354, and 338 MB |
| A drain of one worker of each group | Not run | 0 of 2,883 | 84 MB |

The new figures are one run each, on 32 shared cores with a load average of 60 to 125. Eight answers of each run were compared with scans, and all were right.
The restart downloads more than before, because each of the four workers now completes its load. The parts of the change were not measured one by one.

## Options

| Option | Verdict |
| --- | --- |
| Longer timers | No duration suits both an empty cluster and 35 GB of rows, and two groups can be cold at once. |
| Register a worker only after its warm-up | Needs no status, but does not cover the survivors of a loss. Even shares also move shards between old members when one joins. |
| The assignment in the metadata store | A handover would need a quorum, and a failover a write. |
| Each worker reports the shards that it holds, and every node derives the owners | Chosen. One rule covers a start, an addition, a loss and a drain. A disagreement still costs only time. |

A shard's owner is its planned one if that reports it, and otherwise any worker of the group that does. A worker releases a shard 3 s after the planned owner has reported it. A
draining worker has left the membership, so nodes go on polling a former member for as long as it reports anything.

**Warm** means that the worker holds what its peers hold: their recent and recently used times, their columns and filter statistics, the tails that queries have read, and
the checkpoints of its views. The peers push the checkpoints on request, because a view that is not refreshed meanwhile would otherwise be lost in a rolling restart. Peers describe only resident rows,
not their running loads, so workers that start together do not wait for each other.

## What remains a timer

A group that has become warm takes its views back over 20 s. That decided no readiness; [it now applies to one worker, whose `/health` waits for it](worker-failover.md). It spreads the first steps from checkpoints, and lets a new JVM compile under a low load,
which [mattered at scale](scale.md). The 20 s were not tuned.

## Paused workers

The polls also show a pause. A worker that has answered nothing for 300 ms gets no views, lookups or files while another is warm. Before, only refreshes of existing views were hedged, and
other queries waited 1.5 s each. Hedging those too would compute every long first execution twice. Queries that were sent before the detection still wait. This has a unit test and no measurement.

## Not done

- Each worker downloaded the rows of all shards of an append-only table. [It now skips other shards' files, and copies segments](segment-loads.md).
- A worker that starts during an outage of the object store stays unhealthy until that ends, if its peers hold rows.
- Cubes, history on disk, and views above 16 MiB are not handed over.

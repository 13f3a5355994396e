# A 15-minute tail and failures at full size

## Questions

Release 0.4.0 failed every panel after a tail of 15 minutes at 3M changes a second. One machine cannot hold that tail, has no network limit, and has no serving group of six.

1. Do [the spill files](spill-files.md) and [the admission of loads](segment-admission.md) remove that collapse?
2. Is tiering's catch-up on two hosts of 4 cores limited by their CPU time, by their network, or by waits?
3. After the work on speed: where does the time go, and does the cluster return by itself from the loss of workers, a slow object store, the loss of a tiering node, a rolling restart and a loss of power?

The first run answers 1 and 2, so that the work on tiering can use its profile. The second answers 3.

Both runs have 3M changes a second, 2,400 panels a second, 40 analysts and 94M rows of history, on the 174 cores of [the scale page](../docs/performance-scale.md), with `cut.retention=2m`.
Each figure is from one run. A p99 is that of a 5 s period, as the median over the eight generators.

## First run: 7c1be10d

Tiering of both tables was paused after two minutes, and resumed 16 minutes later. The hosts lost 11 to 18% of their time to other guests. No node was killed.

| Period | Seconds | Failed panels | p50, ms | p99, ms: least, median, most |
| --- | --- | --- | --- | --- |
| The tail grows to 10 minutes | 565 | 0 of 1,356,000 | 58 | 99, 179, 1,268 |
| To 15 minutes | 300 | 0 of 719,998 | 79 | 106, 255, 1,179 |
| The next 35 s, before any large query | 35 | 0 of 83,998 | 78 | 183, 406, 570 |
| A query of `orders` (2 s), then one of the whole tail of `events` (70 s) | 75 | **81,176 of 168,940** | | |
| With tiering, until we stopped the load | 475 | **1,035,892 of 1,093,858** | | |

**The answer to 1 was no.** Memory and disks stayed bounded: a worker with three shards had 12.4 GB of native memory and as much in files, and the workers read 103 MB/s from their disks on average, where release 0.4.0 read up to 1.8 GB/s.
But the collapse came at the same age of the tail, and for [another reason](bugs/changes-expire-during-long-tail.md), which the tests on one machine had missed because they scaled the memory down and not the time.
During it, a query of `sonmar.tiering` with `tail_rows` timed out after 20 s or was refused with `53000`; without that column it took 0.2 s.

**The catch-up mostly waited.** At best it archived 3.4M events and 1.0M order changes a second. The owner of `events` used 2.9 of its 4 cores and the other host 1.9, each with about 0.6 for its tunnel.
With no ingest and `orders` done, events still moved at about 2.8M a second, and the other host was 76% idle. Over the run the two hosts received 225 GB, of which the backup and the backlog explain about 167 at 21 bytes a change.

**A restart of all workers during that catch-up did not end.** We restarted the gateways and workers with a build that had the fix, to try it on the existing tail. No query of `events` was answered in the next 6.5 minutes.
Restored views opened the stores at the old snapshot, and each shard's tail arrived at about 1M rows a second, one ranged request at a time. Tiering meanwhile moved on, and after `cut.retention` the old snapshot's files and log were deleted under the loads.
The offloaded log is now read with concurrent requests. That restart was not repeated, and no run's closing totals were checked.

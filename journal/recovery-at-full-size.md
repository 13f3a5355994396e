# A 15-minute tail and failures at full size

## Questions

Release 0.4.0 failed every panel after a tail of 15 minutes at 3M changes a second. One machine cannot hold that tail, has no network limit, and has no serving group of six.

1. Do [the spill files](spill-files.md) and [the admission of loads](segment-admission.md) remove that collapse?
2. Is tiering's catch-up on two hosts of 4 cores limited by their CPU time, by their network, or by waits?
3. After the work on speed: where does the time go, and does the cluster return by itself from the loss of workers, a slow object store, the loss of a tiering node, a rolling restart and a loss of power?

The first run answers 1 and 2, so that the work on tiering can use its profile. The second answers 3, and the third repeats the long tail after another fix.

All runs have 3M changes a second, 2,400 panels a second, 40 analysts and 94M rows of history, on the 174 cores of [the scale page](../docs/performance-scale.md), with `cut.retention=2m`.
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

## Second run: 506007cd

This has the work on speed, and the first half of the fix. Two clusters ran at once, with object-store hosts of 3 cores. Their workers lost 11 to 17% of their time on average, and single hosts up to 60%.

### The long tail, with a worker's loss

Tiering was paused after a minute. A worker with three shards was killed at a tail of 7 minutes, and started again a minute later.

| Period | Seconds | Failed panels | p50, ms | p99, ms: least, median, most |
| --- | --- | --- | --- | --- |
| The tail grows to 7 minutes | 375 | 0 of 899,999 | 50 | 93, 155, 674 |
| The worker is down | 60 | 0 of 144,000 | 58 | 80, 162, 436 |
| It warms up, in 65 s | 70 | 0 of 168,000 | 39 | 75, 91, 199 |
| To 14.5 minutes | 310 | 0 of 739,329 | 64 to 67 | 180, 604 to 870, 3,044 |
| The next minute, before any large query | 65 | **22,086 of 152,813** | 219 | |
| The two queries (40 s and 60 s) | 100 | **142,480 of 229,790** | | |
| With tiering, until we stopped the load | 300 | **494,216 of 694,724**; 22% in the last 20 s | | |

We had guessed that a repair after a trim for lack of memory would be harmless once it no longer blocked merges. It was not: the workers with three shards spent up to 30% of their time writing the same window again,
and those with two shards none. That led to [the second half of the fix](bugs/changes-expire-during-long-tail.md).

In the 299 s after it was resumed, tiering advanced `events` by 450 s and `orders` by 1,290 s: about 4.1M events and 1.3M changes a second. That is **1.8 times the ingest rate, or 2.4 if a keyed change counts as four rows,** where release 0.4.0 reached 1.3 by the latter count.
Each host used 3.0 cores, received 108 MB/s and sent 80. So the waits are mostly gone, and 3 times needs fewer cycles and bytes for each row.

### Faults

The other cluster had `log.shards=12`. The faults followed each other in this order; the window was full from the workers' loss on.

| Fault | Seconds | Failed panels | Last failure after | p99, ms: median, most | Writes behind, s |
| --- | --- | --- | --- | --- | --- |
| A tiering node is killed | 120 | 0 of 288,000 | | 194, 377 | 1 |
| It returns | 65 | 0 of 156,000 | | 122, 402 | 1 |
| Each object-store host gets 300 ms of delay and 80 Mbit/s | 120 | 0 of 287,992 | | 115, 234 | 1 |
| They are fast again | 175 | 0 of 419,245 | | 134, 616 | 1 |
| A worker of each group is killed | 170 | **68,490 of 360,210** | 120 s | | 5 |
| Both return | 185 | **32,878 of 431,122** | 60 s | 370 | 2 |
| All hosts lose power, and start after 3 s | 235 | **132,905 of 383,383** | 218 s | | 74 |
| Afterwards | 180 | 0 of 432,000 | | 141, 371 | 2 |
| A rolling restart | 530 | **28,911 of 1,265,332** | | 466 to 658 | **123** |

The counts omit panels that were still pending a second after their period, so they are lower bounds: one generator counted 60,323 failures in all, against about 33,000 in its periods. The power loss dropped unsynced writes only on the metadata hosts; elsewhere it killed the processes.
The rolling restart ran one node of each role at a time, and the load ended after 8 of 12 workers and 3 of 6 log nodes. The lag of `events` peaked at 208 s during the slow store, and was 43 s about 90 s after it.

The cluster returned by itself from each fault, which release 0.4.0 did not do after a restart of all nodes. These causes are from logs and code, and are not fixed:

- **A lost worker moves the shards of its whole group.** After the even division, nine of the ten remaining workers ran a warm-up, where four had to grow. They were warm after 28 to 70 s, and presumably moved back when it returned.
- **A planned restart starts that takeover too,** and cancels it 6 s later. Workers that were briefly over their budget reported that their rows did not fit. `/health` also returns 200 before the 20 s in which a group takes its views back, so the next worker, in the other group, stopped too early.
- **The log's disks of 24 GB filled.** Free space fell after the power loss and with each restarted log node, presumably from repairs' extra copies, and reached zero on all six. One of them had lost 62% of its time to other guests. Writes stopped for up to a minute at a time.
- **After the power loss,** workers had restored all their views after about 30 s, but received rows until 202 to 218 s, and were 82% busy. The writes' catch-up at up to 5.7M changes a second fell into that time.

Seven of its eight generators ended their checks: 266 answers, with the totals of both tables, and none wrong. The other cluster of this run was stopped before its checks.

## Third run: b78ac830

This has the whole fix, on the hosts of the second run's long tail. No node was killed. The workers lost 4 to 9% of their time on average, one of them 55% during the catch-up.

| Period | Seconds | Failed panels | p50, ms | p99, ms: least, median, most |
| --- | --- | --- | --- | --- |
| The tail grows to 10 minutes | 535 | 0 of 1,283,990 | 39 | 63, 105, 746 |
| To 15.5 minutes | 325 | 0 of 779,997 | 39 | 60, 113, 502 |
| The two queries (1 s and 11 s) | 15 | 0 of 36,000 | 57 | 145, 353, 551 |
| The first two minutes of the catch-up | 120 | 0 of 287,030 | 44 | 82, 221, 2,390 |
| Until the load ends | 170 | **69,180 of 403,334** | 65 | |

**The collapse is gone, but a steady 19% of the panels were refused during the catch-up,** nearly all of them on `orders`, although its tail had fallen to 3 minutes by the end. No worker repaired changes any more.
Those with three shards spent 0.6 cores on the pages of the keyed tail's hash tables, which had spilled; those with two spent none. That work is serial in each shard, and every refresh of `orders` waits for it.
That is the probable cause. [The index never returned to memory](bugs/keyed-tail-index-stays-spilled.md), so it outlasted the tail.

The catch-up archived about 3.7M events and 1.1M changes a second in its 289 s, which is 1.6 times the ingest rate, or 2.1 by the other count. The two hosts lost 11 and 18% of their time.
The generators counted 96,896 failures in all. Seven of the eight ended their checks: 266 answers, with the totals, and none wrong.

## Fourth run: da3813f9

Do [the failover of single workers](worker-failover.md), the keyed tail's resident index and [the trimming across epochs](bugs/frequent-seals-stop-trimming.md) remove the failures above?
Does a catch-up end, and does an erasure commit beside 3M changes a second? The first two need groups of six workers whose memory the window nearly fills, and all need more ingest than one machine takes.

Two clusters ran at once. Single hosts lost up to 59% of their time to other guests.

### The long tail

| Period | Seconds | Failed panels | p50, ms | p99, ms: least, median, most |
| --- | --- | --- | --- | --- |
| The tail grows to 10 minutes | 600 | 0 of 1,439,944 | 30 | 53, 73, 708 |
| To 15 minutes | 310 | 0 of 743,608 | 46 | 88, 168, 3,412 |
| The two queries (0.2 s and 7 s) | 10 | 0 of 24,000 | 42 | 103, 145, 188 |
| The catch-up, to a lag of 3 minutes | 660 | **55,115 of 1,566,524** | 98 | |
| Its end | 110 | 0 of 263,977 | 96 | 205, 452, 1,472 |
| Afterwards, with no fault | 190 | **71,298 of 442,325** | 470 | |
| Then, with a restart of both tiering nodes and the log nodes in turn | 445 | 0 of 1,067,909 | 44 to 66 | 96, 228 to 301, 1,942 |

**The catch-up ended after 11.5 minutes,** at 2.3 times the ingest rate, and `orders` after three. Its panels were served, so the spilled index was their cause.
The failures were now those of the eight shapes for one store over 30 minutes to a day. Their new views did not start from the summaries, and the scans of 2 billion rows in their place took 37% of the workers' time, and over 25 s each.

We did not trace the second period of failures. Most workers were a third idle, while the two that held the same three shards lost 41% and 56% of their time. It began as an `EXPLAIN ANALYZE` of ours failed, after nine minutes in which one of them had not counted its tail.

The generators counted 162,090 failures in all. Seven of the eight ended their checks: 266 answers, with the totals, and none wrong.

### Faults

This cluster had `log.shards=12`. One generator never began, so the load was 2.6M changes and 2,100 panels a second, and the checker overflowed on that generator's gap: **no answer of this run was checked.**

| Fault | Seconds | Failed panels | p99, ms: median, most | Writes behind, s |
| --- | --- | --- | --- | --- |
| None; an erasure of 20 archived rows commits in 2.8 s | 260 | 0 of 546,208 | 130, 427 | 1 |
| A gateway is killed | 60 | 0 of 126,048 | 191, 217 | 2 |
| It returns | 180 | 0 of 378,144 | 141, 355 | 3 |
| A worker of each group is killed | 150 | 0 of 315,086 | 194, 1,997 | 1 |
| Both return | 140 | 0 of 294,078 | 255, 2,038 | 1 |
| A rolling restart, while the gateways stop | 80 | **288 of 166,999** | 806 | 5 |
| Its rest, up to 7 of 12 workers | 605 | 0 of 1,270,637 | 177, 572 | **36** |
| All processes are killed; the rest of the rolling restart stops workers again within 35 s | 335 | **160,006 of 544,431** | | 100 |

The failover of single workers removed the failures at their loss, return and restart. The log was trimmed steadily until the tiering nodes restarted, and [then not for seven minutes](bugs/restarted-tiering-node-reads-the-log-again.md), so its disks filled again.
The gateways [failed panels as they stopped](bugs/stopping-gateway-passes-health-check.md). A tenth of the panels were still refused when the load ended, 320 s after the kill.

We guessed that restarted workers have unclustered segments or unmerged change sets. Profiles 210 s after the kill argue against both: lookups by the cluster column took 5.8% of the time, against 5.4% in the other cluster's catch-up, and merges 1.5% against 1.3%.
The growth was in passes over whole blocks, with 22% in emitting their rows and 12% in filters on bit slices. That fits a backlog of unselective views that compute their windows again, but no metrics confirm it.

## Fifth run: dcb60820

With those two fixes, does a rolling restart fail no panel and refuse no write? And how long do panels fail after all processes are killed, without a second restart? It has 16 shards and the hosts of the fourth run's long tail.

| Period | Seconds | Failed panels | p50, ms | p99, ms: least, median, most | Writes behind, s |
| --- | --- | --- | --- | --- | --- |
| No fault | 445 | 0 of 1,067,997 | 29 | 52, 94, 192 | 1 |
| A rolling restart begins, with one node of every role at once | 85 | **32,228 of 176,988** | 916 | | 29 |
| Its next 5 minutes | 280 | 0 of 669,698 | 90 | 138, 501, 3,681 | 34 |
| The next 5 | 300 | 0 of 719,914 | 40 | 75, 136, 1,713 | 1 |
| Its rest, up to 11 of 12 workers | 305 | **387 of 731,342** | 39 | | 1 |
| All processes are killed | 290 | **114,584 of 496,841** | | | 62 |

**Both answers were no.** The log's disks kept 9 GB free, so the trim's fix holds, and a log node was healthy after 27 to 49 s, a worker after 64 to 118 s.
The first failures came while the worker that had the restarted one's shards lost 48% of its time to other guests, and gateways, log and metadata nodes restarted too. The run cannot tell those causes apart. The 387 fell into 10 s of one worker's restart, and we did not trace them.

After the kill, workers had restored all views within 20 s. A quarter of the panels were refused in the third minute, 8% in the fourth, and the last after 275 s, which was 5 s before the load ended. The limit is 120 s.
The generators counted 300,734 failures in all. Seven of the eight ended their checks: 266 answers, with the totals, and none wrong.

## Sixth run: 0c1e8012

Do [new views start from the summaries](bugs/summary-start-scans-a-long-tail.md) during the catch-up of a 15-minute tail, so that it fails no panel? It has new hosts, and that commit's fix without its parent's change to keyed reloads.

| Period | Seconds | Failed panels | p50, ms | p99, ms: least, median, most |
| --- | --- | --- | --- | --- |
| The tail grows to 10 minutes | 600 | 0 of 1,440,000 | 28 | 50, 92, 207 |
| To 15 minutes | 300 | 0 of 719,992 | 35 | 72, 110, 434 |
| The two queries (0.1 s and 1.8 s), and the catch-up | 515 | 0 of 1,235,615 | 36 | 71, 113, 1,210 |

**Yes.** `orders` had caught up after 3.5 minutes and `events` after 8.5, which is 2.7 times the ingest rate. These hosts may have been faster than those of the fourth run.
Periods had failures only in the first 35 s of the cold start, which left 35,000 panels pending. The generators counted 16,952 in all, and do not say when; 393 later panels outlasted their period.
Six of the eight ended their checks before we returned the hosts: 228 answers, with the totals, and none wrong.

## Seventh run: d12464c1

What keeps the workers saturated for minutes after a loss of power? This run samples every node's metrics each 10 s, which the fifth did not.
And does a rolling restart fail a panel if it follows the runbook, with one node at a time? One machine has neither the window of 1.6 billion rows nor groups of six workers.

The rolling restart stopped after the metadata nodes, at a mistake in our script. We used the hosts for five losses of power instead, each with the workers' newest code. Only the metadata hosts lost unsynced writes; elsewhere the processes were killed.

| Minute of the load | Workers' code | Failed panels | Last failure in a period, after | Notes |
| --- | --- | --- | --- | --- |
| 1 to 10 | d12464c1, no fault | 0 of 1,356,000 | | The median p99 was 73 ms. |
| 11 | d12464c1 | 126,596 | 220 s | A gateway counted timeouts until 266 s. |
| 18 | A canceled catch-up is finished | 156,006 | 245 s | |
| 23 | [One catch-up at a time](bugs/canceled-catch-up-starts-over.md) | 85,405 | 145 s | Both holders of three shards lost 30 and 44% of their time to other guests. |
| 27 | The same | 163,327, with the next six minutes | 175 s, and then a few | It began 65 s after the previous recovery. We replaced one of those two hosts meanwhile. |
| 34 | The same | 246,603 | 300 s | One host lost 40 to 47% of its time, and the workers' rows filled their memory. |

**The guess of the fifth run was half right.** Unselective views were behind, but most of the work was wasted: their canceled steps started over. With that fixed, the completed steps of the last trial read about 55 billion rows in two minutes, and the refreshes of those 190 s need about 57.
So what remained there was a lack of CPU time. A worker with three shards reloaded 9.5 GB by then, against 6.4 GB at minute 11, and was still writing it after 100 s. We did not find out which panels need the further rows.

The log's hosts sent 100 to 220 MB/s in the first minute, their network's limit, and the gateways' cores were busy with compilers and TLS handshakes. Writes therefore fell 50 to 70 s behind, and their catch-up at twice the rate competed with that of the views.

In the last ten minutes, 3,558 of 1,499,962 panels failed with no fault, [for another reason](bugs/partial-hour-scans-billions-of-rows.md). **No answer of this run was checked:** we stopped the nodes while the generators still needed them for that.

## Eighth run: 8ac72bed

This repeats the first loss of power on the same hosts with both fixes, and then follows the runbook's rolling restart. From that loss on, the workers also had the fix of 875ee7de.

| Period | Seconds | Failed panels | p50, ms | p99, ms: least, median, most | Writes behind, s |
| --- | --- | --- | --- | --- | --- |
| No fault | 540 | 0 of 1,296,000 | 38 | 71, 144, 262 | 10 |
| All hosts lose power in minute 11 | 200 | **48,000 of 377,036** | 101 | | 80 |
| The metadata nodes, log nodes and gateways restart, one at a time | 450 | 0 of 1,079,898 | 42 | 116, 169, 1,031 | 12 |
| The first five workers, up to minute 31 | 595 | 0 of 1,421,445 | 60 | 104, 219, 4,370 | 2 |
| The next four | 675 | **645,466 of 1,566,037** | | | 1 |
| No further restart, from minute 43 until the load ends | 360 | **430,892 of 845,379** | | | 0 |

**After the loss of power, no gateway counted a failure later than 103 s,** against 266 s in the same minute of the seventh run. That is one run each.

**The rolling restart failed no panel for 20 nodes, and then the cluster failed for good.** At three of the next four restarts, the other holder of the worker's shards was saturated; two of those hosts lost 18 and 31% of their time to other guests.
But half of the panels still failed eight minutes after the last worker was healthy, so we stopped restarting. The metrics show a growth that is older than the restarts:

| Minute of the load | 23 | 28 | 33 | 38 | 43 | 47 |
| --- | --- | --- | --- | --- | --- | --- |
| Segments and spill files of a worker with three shards that had not restarted, GB | 13.0 | 15.0 | 17.6 | 19.6 | 22.5 | 24.1 |

That is about all rows since the load began, where the panels over ten minutes need 6.4 GB. At the end, three such workers took 0.3 to 1.6 s for a delta whose scan took 1 ms, and had idle cores; in an earlier profile, one spent 1.2 cores on loads.
We first guessed that the 30- and 60-minute panels keep their windows active in memory. But the metrics count new views from disk segments, so 32 shapes had started the loading of history into files, and the memory may just have been full of idle rows.
`cache.disk-size` was a third of 24 GB on these hosts, and the files reached 8 GB in minute 33, about when the failures began. So our guess is now that the last hour's history outgrew that limit, and was dropped and loaded again and again. Larger disks may avoid it.
Only the seventh run had lasted this long, but the fourth's untraced failures began in its 28th minute. We have not run that load without a fault, have not reproduced it on one machine, and have tried no fix.
The overload also hid whether [the fix for partial hours](bugs/partial-hour-scans-billions-of-rows.md) works at this size.

The generators checked 298 answers, and none was wrong. Two of the eight checked the totals of both tables; the other six got those of only one.

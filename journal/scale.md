# Scale: 3 million changes a second and a thousand processes

## Problem

The design calls for about 1,000 processes, most of them in the scan pool, and no cost that grows with the square of that.
[docs/performance-scale.md](../docs/performance-scale.md) has the figures. Every run here is a single one on shared virtual
machines, and several changes went into each build, so the gain of one change alone is known only where it is stated.

## Found by reading, before the first run

| Bottleneck | Change |
| --- | --- |
| Each worker watched the list of all workers, the catalog and every shard record. With 1,000 workers, one join causes 1,000 listings of 1,000 names. Which workers held tails depended on the order of their names. | The `scanner` role has its own membership node and watches nothing. |
| A first version made every log client start its watches on first use. A simulation test failed, rightly: such a client cannot start while ZooKeeper is down. | Only scanners start lazily. |
| Plain rendezvous hashing gives the busiest of many scanners far more than the mean, and it sets the query's time. | Bounded loads. Small files of 32 neighboring days share a scanner, so the gateway merges fewer partial results. |
| One node tiered a whole table. | `SharedRound` divides the shards among the tiering nodes, with one commit. |

## Found in the runs

**The ingest curve flattened at 3.8M changes/s** with three gateways, whose CPU was 20% busy. The first guess was a single
thread in the HTTP server. A plain TCP stream between two hosts gave 130 and 218 MB/s, and each gateway received 160 MB/s: an Arrow
request has about 125 bytes a row. Six gateways gave 4.5M. What limits that was not found; no role was short of CPU, and each
producer's single request in flight is the suspect.

**The parallel collector was wrong for scanners.** It was chosen for throughput. While the heap grew, it took 52% of the CPU of a
second query, with the first taking 18 s on four scanners. With G1 and 16 scanners the first took 10 to 12 s and the second 3 s, so
the comparison is not like for like. A new process is slow mainly because Vector API code runs unoptimized at first.

**One timeout spread to all workers.** When dashboards started at 3M changes/s, a busy worker missed the 1.5 s timeout. Its
shards and caches moved to others, which read those tails from the log and then missed the timeout too. The log nodes sent
2.3 GB/s, against 0.5 GB/s without queries at a higher ingest rate, and ingest fell to 1.2M. Now a worker that has replied to anything
within the timeout keeps its work. Later runs also had `query.worker-timeout=5s`, so the rule alone is not measured.

**930 scanners kept ZooKeeper down.** Started at once, they had not joined after three minutes, and the other nodes lost
their sessions. Ingest went on; tiering stopped. Each server spent 1.1 to 1.6 cores, and logged thousands of TLS handshakes that the
client had given up: it waits a third of the session timeout, 2.7 s, and then queues again.

| Option | Result |
| --- | --- |
| The optimizing compiler on the metadata nodes, and `outstandingHandshake.limit=64` | No recovery in 40 s |
| That compiler, no limit, and a 40 s session for scanners (chosen) | All 983 nodes ready in 60 s |

The cost is that a silent scanner stays a member for 40 s, during which queries that meet it wait for `query.worker-timeout`.

**Each object-store request opened a TLS connection.** 40% to 46% of a store node's CPU went to handshakes, 3,200 connections were
open on each, and tiering's writes timed out. The HTTP client did not reuse connections that had presented a certificate. The ingest and
scan curves were measured before that was fixed.

## Not solved in these runs

[tiering-cost.md](tiering-cost.md) and [long-tail-memory.md](long-tail-memory.md) continue with tiering, the long tail and `cut_offsets`.

- **Tiering does not catch up at this rate.** After the two outages above, `events` was about ten minutes behind. Four
  tiering nodes then moved 2.5M rows/s against 2.7M arriving, with most of their cores idle. A round reads, writes and commits in
  sequence, each shard on one thread, and waits for its slowest part. Overlapping rounds, or more shards, are the next options.
- **A tail of that length does not fit.** Workers with 32 GiB reached 32 GB resident, mapped spill files included, and four died of
  `OutOfMemoryError` in the minutes after dashboards and analysts had queried it. The 15-minute tail was abandoned.
- **The dashboards' cache does not warm up at 3M changes/s on 8-core workers.** Each cache worker reads the whole log, and drops the
  table when four seconds of changes, times 4, exceed its 7.4 GB. More workers divide the cubes, but not that feed. It needs
  to be divided by shard, as the design first had it. Even at 100,000 changes/s a cold start takes minutes, because only two
  large scans run at a time, whatever the size of the scan pool.
- **Shard and cache owners are an index modulo the number of workers,** so one worker that leaves the membership moves most tails.
- **`sonmar.cut_offsets` and `sonmar.tiering` take tens of seconds at this rate.** Workers waited for log reads in their tails. The
  suspect is that the tail of every table, idle ones too, makes the log node read the whole shard to filter it. An index of each table's
  positions on the log node would avoid that.

## Second attempt: dashboards with the redesigned cache

The budget was 122 core-hours, which is half an hour of this cluster. It gave no valid dashboard figure. The bottlenecks follow in the order
met. No change was measured alone, and there was no budget to repeat a run.

**One object-store node collapsed under TLS handshakes.** It had one core. When the caches started, its requests slowed, so each of 17
nodes opened up to 256 connections to it and abandoned each handshake after the SDK's 3.1 s. It reached 9,573 threads with 64% of its CPU in
the collector, and served nothing; tiering needs every endpoint, so it stopped too. The connections are now divided among the endpoints, and a
handshake gets 10 s. The next run had no such failure, but it had no one-core hosts either.

**At 3M changes/s, workers of 8 cores were saturated.** Failed scans and the growing tail confound this run. But the workers stayed at 5.4 to 6.7
cores after the load fell to 64 queries/s, and the busiest takes 5.2 at half the rate. Merging rows into cubes took 20% to 46% of the CPU, the
collector 18% to 33%, and scans and row blocks 19% to 31%. One heap held 77,000 log entries: the feed keeps up to 16 s of versions, outside
the cache's budget. The keyed table's workers took only 2.4 to 3.9 cores at 300,000 changes/s.

**The load generator sent ten times the stated rate of new shapes.** Each of its ten parts invented one every 10 s. The first guess for p99s of 2 s at
1.5M changes/s was that 40 analysts starved the cache's scans. A scanner's profile showed the opposite: 87% was `SlicedAggregateCollector`. A new
shape scans its whole window, once for each replica, so the cost grew as the window filled, and the mean scan went from 0.5 s to 8 s within a minute.
The parts now share the new shapes. The overload also showed that:

- warm panels' read-ahead waited behind the new shapes' scans, so all panels timed out and not only the new ones;
- queued scans went on for more than 40 s after their last query had gone.

**A cold start exhausted the scanners' query memory.** Eight workers run up to eight scans each, and a scan that waits for admission keeps its hash
tables. About 60 scans a second failed at the limit of 4.6 GB. With a 27 GiB heap and `query.heap-fraction=0.55`, none did. `configure` now gives scanners
that fraction; their default heap is still 55% of the host.

**One such failure cost a whole cube.** A query waits for all its slices and then reports the failed one, which rejects the cube. That happened to 16
cubes, up to 100 s after the last failure, when their other slices had loaded. The cube is now kept, which no cluster run has tested.

**A cold start is then limited by the transfer of partial states.** Scanners sent 90 MB/s each at half of their CPU, and three workers received 150 MB/s each.
Dividing a cube's keys among workers would spread this, as it would the maintenance.

**Idempotency keys stopped all writes.** 48 producers sent a request every 25 ms, or as soon as the last one ended, each to all 16 shards. After 517,000
entries a shard, leaders refused keys at their limit of 89 MB. At 64 bytes a key that is only 33 MB. `ChainHistory` adds up the records of all retained
epochs, a checkpoint repeats the earlier ones, and two failovers had just added epochs; that is the suspect for the factor of 2.7. Nothing showed the
usage, and the cause was visible only in the producers' errors. There is now a gauge and an alert. A long `bench load` still needs larger log heaps or a
shorter `log.idempotency-retention`. Per-producer sequence numbers would need constant memory.

**A log node took 14 to 19 s to start** with those keys. Restarting a zone every 9 s, without waiting for `/health`, cost 30 s without a quorum.

**A burst of late rows killed two workers.** The producers caught up at 3M changes/s with rows one to two minutes old. A heap went from 9 to 22 GB in a
minute, and the feed's limit did not fire. `cache.heap-fraction` was 0.66; the default was not tried. The suspects are what the budget does not count: the
feed's versions, and a node's older states, each of which has its own base once late rows have rewritten it. The budget now counts the feed;
the burst was not repeated.

**`bench chaos` had not finished 100 s after its load ended.** Two of its gateways' hosts were gone, and its operations waited for connections. Half of the
closing totals failed with I/O errors, probably on pooled connections to gateways that had been restarted.

The main mistake was to start at full size. The object store, the new shapes and the idempotency keys would all have shown on a tenth of the cores.

A last run of 22 core-hours took 750,000 changes/s on 75 cores, with the stated rate of new shapes, one cache replica, and read-ahead that no longer waits
for new shapes. It held for all 11 minutes, and missed the target with p99 572 ms. Three of four workers took 5.1 to 5.8 of 8 cores and the fourth 3.0, since
cubes are assigned by hash. On a busy one, queries took 40% of the CPU, a third of it to aggregate rows that no node held yet; maintenance took 14%, the
edges' seconds 11% and the collector 8%. Key lookups had p99 348 ms too, which suggests queueing for cores rather than one slow class. The generator also
moved 5,900 requests after a gateway's health check had failed; the cause was not found.

## Figures of the aggregate cache

These runs preceded the views. They had the hosts and the network of [docs/performance-scale.md](../docs/performance-scale.md).

### Dashboards at 750,000 changes a second

```sh
bin/sonmar bench prepare $cluster --history-scale 0.1 --change-rate 750000
bin/sonmar bench load $cluster --parts 2 --part 1 --warm-up 600s --duration 60s      # and --part 2
```

The load was 2,400 queries a second and 40 analysts on 94M rows of history. All 274 checked answers were right. One of 144,000 panels, a new
shape, timed out. Tiering lag was at most 30 s. Over 3.5 minutes late in the warm-up, the p99 of a 10 s period ranged from 74 ms to 2.7 s.

| Latency in ms | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| All panels | 44 | 572 | 1,720 |
| Top-N, the slowest class | 57 | 878 | 2,613 |
| Whole dashboard | 82 | 1,227 | 3,176 |
| First run of a new shape (6) | 6,967 | Timeout | Timeout |
| Acknowledgement | 84 | 411 | 660 |
| Ad hoc query (691) | 751 | 23,151 | 42,041 |

| Hosts | Cores a host | Roles | CPU cores a host | Resident GB |
| --- | --- | --- | --- | --- |
| 3 | 3 | `metadata`, `log` | 0.8 to 0.9 | 2.5 to 3.1 |
| 2 | 6 | `gateway` | 1.9 to 2.4 | 8 to 9 |
| 4 | 8 | `worker` | 3.0 to 5.8 | 25 to 27 |
| 2 | 8 | `scanner` | 4.5 to 5.5 | 13 to 17 |
| 2 | 3 | `tiering`, `object-store` | 0.5 to 0.7 | 1.9 to 4.0 |

The settings were `cache.replica-count=1`, `query.worker-timeout=5s`, `query.user-max-large-queries=0` and `log.cache-size=512MiB`. Workers had
`cache.heap-fraction=0.55`, `archive.heap-cache-fraction=0.03` and `memory.off-heap-fraction=0.3`. Workers, scanners and gateways pre-touched 21, 10 and 4 GiB of heap.

### Dashboards at high change rates

These runs had 188M rows of history. In the first two, the streams started together with 1,500 dashboards (2,400 queries a second) and 40 analysts
on their own gateway. The others continued the second without analysts, the last with 375 dashboards. Tiering of `orders` was paused in the second and third.
**None reached its measured interval, so no panel's answer was checked.** The latencies are from the generators' 10 s progress lines, which omit
queries that are still running. The first two runs got up to one new shape a second, ten times the workload's rate.

| Changes a second | Cores | Scanners | Cache replicas | Result |
| --- | --- | --- | --- | --- |
| 3M | 190 | 3 | 2 | The eight workers for `events` were saturated within 70 s, with 15 to 17 GB of live heap. One object-store node had stopped answering, which also stalled tiering. |
| 1.5M | 184 | 3 | 2 | For 140 s: no errors, p50 39 to 65 ms, p99 0.2 to 2.5 s, acknowledgement p99 0.14 to 0.69 s. Then the cache's scans saturated the scanners, and panels timed out. |
| 1.5M, cold cache and full window | 208 | 6 | 1 | Not warm after 290 s, during which the scanners were restarted. It was warm 45 s after writes stopped; the next 30 s, without writes, had p50 32 ms and p99 97 to 189 ms. |
| About 3M, one to two minutes late | 203 | 6 | 1 | Producers caught up after that outage. Two workers died of `OutOfMemoryError` within 100 s. The cache did not yet count recent changes in its budget. |

The cores exclude the load generators and the object store. The usage below is of one process, averaged over 110 s of the second run.

| Role | Processes | Cores a host | CPU cores | Resident GB | Network, MB/s |
| --- | --- | --- | --- | --- | --- |
| `metadata` | 3 | 2 | 0.04 to 0.07 | 0.2 | |
| `log` | 6 | 4 | 1.0 to 1.1 | 1.6 to 2.5 | 69 to 104 out |
| `gateway` | 6 | 5 | 1.1 to 1.4 | 3.8 | 34 in |
| `gateway` for analysts | 1 | 5 | 0.2 | 0.8 | 2 |
| `worker` that caches `events` | 8 | 8 | 2.5 to 5.2 | 25 | 47 to 66 in |
| `worker` that caches `orders` | 2 | 8 | 2.2 to 2.8 | 13 | 42 to 47 in |
| `tiering` | 3 | 5 | 0.4 to 0.6 | 2.5 to 5.5 | 12 to 16 in |
| `scanner` | 3 | 8 | 5.5 to 6.4 | 11 to 14 | 22 out |

| Nodes | Settings beyond those of `configure` |
| --- | --- |
| All | `query.worker-timeout=5s`, `query.user-max-large-queries=0`, `log.cache-size=512MiB`, `tiering.offload-interval=90s`, `cache.max-keyed-rows=400000000` |
| Workers for `events` | A pre-touched heap of 22 GiB, `cache.heap-fraction=0.66`, `archive.heap-cache-fraction=0.03`, `memory.off-heap-fraction=0.22` |
| Workers for `orders` | A pre-touched heap of 10 GiB; those fractions were 0.55, 0.05 and 1.0 |
| Gateways | 3 GiB of heap pre-touched |

A hash of `node.name` assigns a table's cache, and the names were chosen to give the two tables different workers.

### Faults at 1.5M changes a second

These faults hit the same cluster of about 40 processes, while its cache was cold or its dashboards were off. Query latency during a fault is
therefore not measured. The acknowledgement p99 is that of the worst generator and 10 s period.

| Fault | Result |
| --- | --- |
| A log node paused for 10 s; another killed | Acknowledgement p99 2.3 s; 1.4 s |
| A metadata node paused for 10 s; another killed | Acknowledgement p99 2.0 s; 1.0 s |
| All gateways killed, a zone at a time, and 8 of 10 workers at once | Writes continued. `sonmar.tiering` counted a tail of 80M order changes again after 21 s. |
| A zone cut off for 15 s | Acknowledgement p99 2.6 s, and under 1 s from 15 s after the end. Tiering lag peaked at 96 s. |
| A query that scans 40 s after its cut, while tiering and expiry run | Its count of 1,249,018,961 events equaled the history plus the cut's offsets. |
| The same after 150 s, which exceeds `cut.retention` | It completed; its count was not checked. |
| A log node added and drained, with writes stopped | It led three shards after 26 s, and was drained in 21 s. |
| Tiering of `orders` paused for 15 minutes | The tail reached 131M changes. Archiving it took 99 s, of which the log was down for about 30 s and writes were stopped for 80 s. |

Of the 16 closing queries for the tables' totals, 5 were right, 3 were still being checked when the hosts were released, and 8 failed.
`bench chaos` ran beside the faults, but had not finished either, so the promises were not checked in this run.

They were checked on the 75-core cluster: `bench chaos --rate 20` found no violation in 2,720 operations, beside about 750,000 changes a second and no
dashboards. Within 75 s, a node of each role but the object store was paused and one was killed, a worker was added and drained, a zone was cut off for 12 s,
and two workers and both scanners were lost. The longest times without a successful write and read were 3.9 s and 14 s, and 21 s for the cache probe.

### Dashboards against cache replicas

This was measured with an earlier design of the cache and of the tails.

The load is 2,400 queries a second, but only **100,000 changes a second**, 19M rows of history and no analysts. There are 3 gateways,
4 workers and 2 scanners of 8 cores each. The figures are from the generator that sent 2,160 of those queries, over 30 s. The ten-minute
window held five minutes of changes in the first run and nine in the second.

| `cache.replica-count` | p50 | p99 | Answers checked, wrong |
| --- | --- | --- | --- |
| 1 | 47 ms | 279 ms | 240, 0 |
| 4 | 25 ms | 170 ms | 240, 0 |

A third run, with two replicas, had not reported when the hosts were released. After a cold start of this cluster, panels waited for about 200 s.

## Third attempt: views

Views served 3M changes/s at the first try. The final runs are [below](#the-final-runs-of-that-attempt); these came before them.

**500,000 changes/s on groups of two (775efbe)** was the rehearsal: p50 34 ms, p99 316 ms, and 274 right answers.

**3M changes/s (775efbe)** had a median of 45 to 70 ms, which rose to 300 to 800 ms for about 7 s in every 20 to 25 s. Deltas queued in
`ChangeLog.readUpTo`, and hundreds of read-aheads at the cube owner's lock. With c79a338, which changes both, the worst medians were about 200 ms.
`jcmd Thread.dump_to_file` ended that run: on Temurin 25.0.3, it crashed 4 of 22 busy JVMs within 14 dumps each, in
`ThreadSnapshotClosure::do_thread`. Three were workers, of both groups, and almost no panel was answered in the 30 s that were then observed.

**What remains at 3M changes/s was not found.** Most slow periods are slow for acknowledgements too, and key lookups have p99 301 ms, so the suspects are
the log hosts and the tunneled network. No log, gateway or worker host exceeded 85% CPU over 5 s, and some lost up to 17% to other guests. One generator moved 27,000
requests after failed health checks of gateways.

**A worker's return was worse than its loss (775efbe, groups of two, 500,000 changes/s).** These figures are from one generator's progress lines, which omit queries
still running. After a SIGKILL, the p99 was 1.3 to 4.5 s for 25 s. After the restart, 80 and 469 of 6,000 panels ended in time in two periods, and the p99 was over 1.4 s for 65 s. A SIGSTOP
failed 96 panels. The new worker got its group's views at once. It should answer that it lacks the rows, but first samples a file and reads its tails.

| Option | Result |
| --- | --- |
| Answer before reading the tails | Not tried: it leaves the scans of tails, and the worker's uncompiled code |
| Prefer other groups for 40 s, then return the views over 60 s (`SlowStart`, chosen) | See the docs. That run also had groups of four and other changes, so this gain is not measured alone. |

**The kernel killed two workers** of that cluster at 32.5 GB resident, minutes after the second fault. `configure` gave the heap 55% of the host, and the off-heap budget
added 39%, later 44%. A worker's heap is now 44%. The budget fills because a segment store is keyed by its set of shards: a worker that stands in for another loads its own
shards again, and keeps both stores for 12 minutes. One held 9.1 GB of segments instead of 3.5 GB. That is not solved.

**A cold start on a full window failed (775efbe, groups of four, one object-store host).** After 60 s, 1% of the panels were answered. Two workers held 6.7 and 8.3 GB of segments
instead of 1.9 GB, which suggests that they stood in for slow ones. The run was abandoned.

**`bench load` reports false wrong answers when it continues an earlier run.** Its producers count from zero while they skip the stored changes, so an early sample fails with "the cut ends bucket 0 at
offset 73301, but 4066 changes had been sent". The earlier run had sent about 73,300. The ten printed reports of the run with the faults were all of this kind; its other answers count as unchecked. All that was due at the launch now counts as sent.

**A loss hurts only once the worker's session expires (e6d6f6e).** The first 5 s after a SIGKILL or a SIGSTOP had a p99 under 400 ms, and the next 5 s had 6 s and 16 s. After
`metadata.session-timeout`, 8 s, the smaller group counts as complete again. It gets its views back while each of its workers loads a store for a new set of shards. `SlowStart` now also delays the workers that remain in such a group; its effect is not measured. Stores for single shards are the next option.

**All 13 failed panels of those faults were a `ConcurrentModificationException`** in `TaskGroup.close`, called by `CacheClient.callWithHedge`, on one of the two gateways.
Every access to that set is synchronized, and the cause was not found. A lock that the JIT compiler removed is an untested guess. The set is now a concurrent one, which cannot throw that exception.

### The final runs of that attempt

```sh
bin/sonmar bench prepare $cluster --seed 832 --history-scale 0.2 --change-rate 3000000
bin/sonmar bench load $cluster --run c2 --parts 8 --part 1      # and --part 2 to 8
```

This is commit c79a338, with 188M rows of history and 120 s measured after ten minutes of warm-up. No panel failed in that interval, and all 304 checked answers were right.
Tiering lag was 22 s at the end.

| Latency in ms | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| All panels | 62 | 420 | 862 |
| Dimension join, the slowest class | 62 | 481 | 904 |
| Key lookup, the fastest | 31 | 301 | 741 |
| Whole dashboard | 90 | 696 | 1,052 |
| First run of new literals | 74 | 552 | 1,651 |
| First run of a new shape (12) | 100 | 519 | 519 |
| Acknowledgement | 94 | 523 | 903 |
| Ad hoc query (2,735) | 255 | 22,053 | 34,898 |

The full load began on newly started nodes, with an empty ten-minute window. In the first minute, 35,305 of 144,000 panels failed, and writes fell up to 31 s behind.
From 95 s on, the p99 of every 5 s was within 1 s.

| Role | Hosts | Cores a host | CPU cores used | Resident GB | MB/s in | MB/s out |
| --- | --- | --- | --- | --- | --- | --- |
| `metadata` | 3 | 2 | 0.02 to 0.05 | 0.2 | | |
| `log` | 6 | 4 | 0.8 to 1.1 | 0.9 to 1.8 | 30 to 38 | 28 to 83 |
| `gateway` | 6 | 6 | 1.0 to 1.5 | 8 to 10 | 66 | 16 |
| `worker` | 16 | 8 | 2.4 to 4.4 | 13 to 27 | 39 to 46 | 27 to 32 |
| `tiering` | 3 | 6 | 1.0 to 1.1 | 4 to 6 | 44 | 30 |
| `scanner` | 5 | 8 | 4.3 to 6.2 | 6 to 9 | 13 | 8 |

Each worker held 5.2 GB of segments. Ten object-store hosts of 2 cores and eight load generators of 5 are not counted.

These faults hit the groups of four at commit e6d6f6e, 200 s and 380 s into the warm-up, so the ten-minute window was not full. Each worker returned after 45 s.
The latencies are the p99 of the panels that were due in each 5 s after the event. The target of 500 ms without errors is missed after a loss.

| Event | 0 s | 5 s | 10 s | 15 s | 20 s | 25 s | Failed, of 72,000 | Slowest acknowledgement |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| SIGKILL | 304 | 6,103 | 2,437 | 546 | 233 | 95 | 4 | 1,669 |
| Restart | 223 | 189 | 149 | 167 | 56 | 177 | 0 | 614 |
| SIGSTOP | 394 | 16,343 | 12,812 | 9,626 | 4,907 | 660 | 9 | 339 |
| SIGCONT | 325 | 631 | 78 | 88 | 74 | 117 | 0 | 1,035 |

All times are in ms. Over the next 80 s, while a returned worker took its views back, no such p99 exceeded 234 ms.

## Fourth attempt: faults at 3M changes a second

[The figures](#dashboards-at-3m-changes-a-second) are of commit 70f2044. No change was made during them, and no cause below was confirmed by one.

**The rehearsal (99df4d6)** had a tenth of the load on five 8-core hosts, with two workers: p99 138 ms, and 270 right answers. A worker's SIGKILL and return failed no panel, and the
p99 of each 5 s stayed under 460 ms. After both workers and the gateway were killed, 1,882 panels failed, the p99 was under 500 ms from 40 s on, and 252 answers were right.
It predicted none of the failures at full size.

**The p99 of 395 ms follows the log nodes' output.** Together they sent 270 MB/s in quiet periods, and 500 to 890 MB/s in bursts about every 30 s, presumably for tiering and the offload. One host reached
183 MB/s over 5 s, which is near the tunnel's limit. Most quiet periods had a p99 of 113 to 136 ms, and most bursts 300 to 540 ms. Each log node also spent about 2% of its time in collector pauses, of up to 179 ms.
Pacing those reads is the first option to try.

**Panels stalled 155 s after the cold start, without a fault,** while no role was short of CPU. The cause was not found. From about 175 s on, gateways refused panels as overloaded for 25 s, while workers used 2 to 3 of their 8 cores.

**A worker's loss overloads the other group.** In the 40 s after the SIGKILL, its workers used 4.5 to 4.9 cores, and one used 6.6, on a host at 7.4 of 8. Every refresh waits for that one. Five of the seven
survivors of the first group each received 170 to 250 MB/s in that time.

**A restart on a full window is limited by the object store's network.** In 130 s, the 16 workers received 260 GB, at 2 to 3 cores each. Three sampled workers then held 3.3 to 3.5 GB of segments, against 6.2 GB
before. So a worker downloads about five times what it keeps.

**While a log node was paused,** the other one of its zone logged `DISK_SLOW` three times. Its free disk fell from 19.5 to 8.9 GB, and was back after four minutes.

**`bench load` loses its merged report if one query for a part's report times out.** Part 1 fetched them during the second run's first fault. The other parts' histograms were merged from `bench_values`.

**Some panels never recovered.** From 120 s after the SIGKILL, outside the periods of refusals, the failures of each 5 s grew by about 3, and after the log node's pause by about 20. The suspect is that panels with new literals got no answer.

## Figures of releases 0.1.0 to 0.3.0

These are the runs of the second to fourth attempts, on the same kind of hosts.

### Dashboards at 3M changes a second

```sh
bin/sonmar bench prepare $cluster --seed 941 --history-scale 0.2 --change-rate 3000000
bin/sonmar bench load $cluster --run c3 --parts 8 --part 1      # and --part 2 to 8
```

This is commit 70f2044, with 188M rows of history and 120 s measured after ten minutes of warm-up. The figures merge the reports of parts 2 to 8, because part 1 timed out while
it fetched them. None of their 251,904 panels failed in that interval, and all 266 checked answers were right. Tiering lag, sampled every 17 s, was at most 48 s.

| Latency in ms | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| All panels | 60 | 395 | 544 |
| Holiday comparison, the slowest class | 64 | 409 | 556 |
| Key lookup, the fastest | 30 | 335 | 780 |
| Whole dashboard | 87 | 483 | 684 |
| First run of new literals | 75 | 450 | 666 |
| First run of a new shape (11) | 77 | 327 | 327 |
| Acknowledgement | 102 | 797 | 1,210 |
| Ad hoc query (2,971) | 229 | 25,559 | 63,209 |

| Role | Hosts | Cores a host | CPU cores used | Resident GB | MB/s in | MB/s out |
| --- | --- | --- | --- | --- | --- | --- |
| `metadata` | 3 | 2 | 0.03 to 0.04 | 0.2 | | |
| `log` | 6 | 4 | 0.8 to 1.0 | 1.3 to 3.2 | 29 to 38 | 55 to 83 |
| `gateway` | 6 | 6 | 1.0 to 1.3 | 7 to 9 | 66 | 16 |
| `worker` | 16 | 8 | 2.9 to 4.5 | 11 to 21 | 28 to 36 | 15 to 17 |
| `tiering` | 3 | 6 | 0.7 to 1.2 | 5 to 7 | 29 to 49 | 23 to 37 |
| `scanner` | 5 | 8 | 5.0 to 5.8 | 7 to 9 | 12 | 8 |

A sampled worker held 4.9 GB of segments. Ten object-store hosts of 2 cores and eight load generators of 5 are not counted.

### Workers against the size of a group

```sh
bin/sonmar bench prepare $cluster --seed 822 --history-scale 0.1 --change-rate 500000
bin/sonmar bench load $cluster --run e1 --parts 2 --part 1 --analysts 4 --duration 60s      # and --part 2
```

Each row is a separate cluster with two serving groups of 8-core workers, at 500,000 changes and 2,400 queries a second. The other nodes share 26 cores: three log
hosts, two gateways, a scanner, and a host for tiering and the object store. In each run, all 274 checked answers were right. The usage is that of one worker.

| Workers in a group | Commit | CPU cores | Segments, GB | Views and cubes, GB | Resident GB | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 (seed 821) | 775efbe | 3.8 to 4.5 | 3.5 | 1.2 | 19 to 21 | 34 | 316 |
| 4 | e6d6f6e | 2.9 to 3.5 | 1.9 to 5.0 | 0.6 | 12 to 22 | 30 | 140 |
| 8 | e6d6f6e | 2.2 to 3.7 | 1.25 | 0.3 | 5 to 11 | 37 | 141 |

Memory falls with the size of the group. CPU time falls little, because every refresh calls every worker of its group. The groups of four were measured
after [two faults](#the-final-runs-of-that-attempt): the two workers that had returned held 2 GB of segments, and the others still kept the rows that they had loaded in their absence.

### A worker fails and returns

```sh
bin/sonmar bench load $cluster --run c4 --parts 8 --part 1 --warm-up 680s --duration 20s      # and --part 2 to 8
```

This run continued the one at 3M changes a second, on the same cluster and commit, with a full window. **The targets are missed by far:** they are a p99 of 500 ms for a worker and 2 s for a log node, without errors.
The table covers the 30 s after each event.

| Event | Time | Failed panels, of 72,000 | Changes a second |
| --- | --- | --- | --- |
| SIGKILL of a worker | 0 s | 22,602 | 3.2M |
| Its restart | 45 s | 17,433 | 3.2M |
| SIGSTOP of a worker of the other group | 155 s | 44,122 | 3.1M |
| Its SIGCONT | 200 s | 10,570 | 3.1M |
| SIGSTOP of a log node | 310 s | 7,309 | 3.1M |
| Its SIGCONT | 340 s | 1,205 | 3.0M |

The failures were timeouts and overload refusals, and mostly ended 120 s after each worker's loss. The remaining ones grew steadily, from 3 to 283 in each 5 s, until the restart below.
All 281 checked answers were right. After that restart, 15 of the 16 closing queries for the tables' totals failed.

The conditions were worse than a steady state. The run began 90 s before the SIGKILL, with new dashboards, and its producers were still catching up then. Three of the eight generators
were 35 to 59 s behind, and one did not catch up until the last minute. Before each SIGSTOP, the p99 was already over 1 s.

### A cold start

The target, no failed panel, is missed in both runs at 3M changes a second.

| Start | Result |
| --- | --- |
| New nodes, with an empty ten-minute window | 27% of the first minute's panels failed, and writes fell up to 29 s behind. From 160 to 200 s, another 36% failed. After that, two did, and the p99 of every 5 s was within 1.5 s. |
| All workers and gateways killed, and started 5 s later, with a full window | Writes resumed within 11 s of the start. **Dashboards had not recovered when the run ended 220 s later:** over 99% of those panels failed. Workers were reading 2 GB/s from the object store, which is about its hosts' network limit. |

### 983 processes

The run had 3M changes a second from 8 load generators, 40 analysts, 47M rows of history and **no dashboards**, for 7 minutes.
`bench chaos --rate 40` ran on the same gateways. Settings: `query.worker-timeout=5s`, `query.user-max-large-queries=0`,
`log.cache-size=512MiB`, `cache.worker-count=4`.

The usage is of one process, over 30 s of the second minute, from two to four hosts of each role.

| Role | Processes | Cores a host | CPU cores | Resident GB | Threads |
| --- | --- | --- | --- | --- | --- |
| `metadata` (ZooKeeper) | 3 | 2 | 0.11 to 0.18 | 0.2 | 45 to 52 |
| `log` | 6 | 4 | 1.0 to 1.2 | 1.7 to 1.9 | 38 |
| `gateway` | 6 | 8 | 0.9 to 1.3 | 0.8 to 1.1 | 64 |
| `worker` | 12 | 8 | 2.4 to 2.9 | 13 to 16 | 61 to 65 |
| `tiering` | 4 | 8 | 1.4 to 1.8 | 3.8 to 5.1 | 60 |
| `scanner`, 31 on each of 30 hosts and 6 alone | 936 | 8 | 0.11 to 0.16 | 0.24 to 0.28 | 36 |
| `object-store` | 16 | 2 | 0.06 | 0.2 to 0.3 | 33 |

In an earlier run, 930 scanners that started at once were all ready after 60 s.

Twelve faults followed within four minutes: pauses of a worker, a gateway, a tiering node and 31 scanners; a kill of 31 scanners
and of one node of each other role; and a zone cut off for 15 s.

| Measure | Result |
| --- | --- |
| Promises | No violation in 16,644 operations, which include tiering, compaction and expiry during queries |
| Analysts | 1,249 queries completed and 9 failed in 320 s; p50 4.1 s, p99 81 s; 18 answers checked, none wrong |
| Acknowledgement p99 of one generator, in 10 s periods | 0.3 to 1.1 s; up to 1.9 s after the log node's kill; up to 8 s after the zone's loss, with no recovery in the remaining minute |
| Longest time without a small write | 1.5 s |
| Tiering lag, sampled every 20 s | At most 54 s |
| The fault test's reads, each with `sonmar.cut_offsets` of all tables | 66% to 75% succeeded; the longest time without one was 101 s |
| Closing totals | Each generator's query of one of the two tables timed out after 60 s |

Reads therefore miss the failover target of p99 2 s by far, and were slow before the first fault too.

## Fifth attempt: 96 cores

### Questions

One machine cannot answer these: 32 cores are full at 1M changes a second, and the ten-minute window at 3M does not fit their memory.

1. Do 96 cores serve the dashboards and 40 analysts at 3M changes a second, now that every write passes the commit shard? If not, which role limits them?
2. With a full window, how many panels fail when a worker or a gateway is killed, or a log node is paused, and when each returns?
3. How does ingest grow with the log nodes, and what flattened it at 4.5M changes a second?

### The first run (c296df2f)

It had six log hosts of 2 cores, four gateways of 4 (three with a metadata node), six workers of 8, two tiering nodes of 4 and two scanners of 6, and 94M rows of history. Some hosts lost up to 47% of their CPU time to other guests.
It was stopped after 12 minutes, so **no answer was checked.** The figures are from one of eight generators.

| Period | Result |
| --- | --- |
| 0 to 55 s | No write was acknowledged. The gateways were saturated, and reached their limit of 20,000 open files. |
| 55 to 250 s | Writes fell 150 s behind. |
| 250 to 500 s | About 3M changes a second and no failed panel, but medians of 0.2 to 1.4 s. Workers were 45 to 77% busy, and log hosts up to 90% with the stolen time. |
| From 580 s | Workers were at 30.3 GiB resident on hosts of 31.4 GiB, and nearly every panel failed. |

**One missed health check caused the first period.** The generator then closed all its connections to that gateway and logged in again over TLS, and the logins made the next check fail. 9eaaac5b changes both sides.

**A worker's resident memory grew steadily,** to 5.5 GiB more than its heap and its off-heap budget together. A third of the window is 11.7 GB, just above that budget. The first suspect is glibc's arenas, which only `cluster start` limits.

### Questions for the second run

4. Do 136 cores, with groups of four, hold the load? Question 2 applies to them.
5. Is the memory beyond the budgets in glibc's arenas? One group gets the `malloc` tunables of `cluster start`, and native memory tracking shows the rest.

### The second run (d691fd65)

It had six log hosts and six gateways of 4 cores, eight workers of 8, two tiering nodes of 4 and two scanners of 8. At least two hosts lacked AVX-512. It was stopped after 400 s, before any fault and any check.
The progress lines count only the panels that end within 1 to 6 s; these are their sums over all generators.

| Period | Such panels a second, of 2,400 | Changes a second | Observation |
| --- | --- | --- | --- |
| 0 to 100 s | 83, rising to 2,101 | 0.2M to 1.4M | Two of the six gateways were saturated, and the others 70% idle. Writes fell 85 s behind. The first writes were now acknowledged within 20 s. |
| 100 to 160 s | About 2,400 | 4.5M to 5.2M | The writes caught up, and the workers went from 60% to over 95% busy. |
| 160 to 400 s | 506 to 1,820 | 3M from 260 s | The workers stayed saturated. About 40,000 statements were active, the oldest for 30 s. |

**The overload outlasted its cause.** Each worker had 1,400 to 2,700 scans open. In 12 thread dumps of one, 82 of 159 running stacks were in wide steps of views, half of them in the aggregation. A late refresh
reads more rows than a punctual one, so a backlog may sustain itself; that is not confirmed, and 64 worker cores may simply be too few. The run of 70f2044 also stalled at 160 s, so a catch-up of the writes is the first suspect for that too.
The log nodes sent 820 MB/s in one sample at 3M changes a second, which is twice the estimate of the sizing page.

**The generators send each gateway an equal share,** and a producer has one request in flight. So the slowest gateway sets every producer's rate.

**Question 5 is open.** At about 21 to 23 GiB resident, a worker with the tunables was 0.5 GB above the JVM's committed memory, and one without them 1.4 GB. The run ended before the budgets were full.
Segments were only 4.8 GB of 8.2 to 8.6 GB of native memory.

### Ingest against log nodes (d691fd65)

The docs have the measured 30 s. The means of the last 60 s were 2.1M, 4.9M and 7.0M changes a second. With three log nodes, single periods of 5 s ranged from 0.6M to 3.2M, and gateways refused writes as overloaded.

The earlier ceiling of 4.5M came with fewer gateways and producers, and is gone. Now no host was over 72% busy, and at every size the busiest log host sent 124 to 153 MB/s, which is about what two of these hosts can exchange.
That points to the network, but no run with a faster one has confirmed it. A change costs the log nodes about 140 bytes of output, against 22 that it takes in the log; two followers, tiering and the backup explain 88, and [the two serving groups](resident-memory.md#tails-that-were-read-twice) the rest.

## Sixth attempt: where the time goes

### Questions

One machine cannot hold the ten-minute window at 3M changes a second, so these need many hosts.

1. With enough workers to hold the load, where does a refresh's time go, and how far is that from the hardware's limit?
2. In a cold start, when are half, 90% and all of the workers ready, and why are the last ones last?
3. How few workers hold the load, once the answers to 1 and 2 have been acted on?
4. With a full window, how many panels fail when a node of each role is killed or paused, a zone is cut off, or all power is cut?
5. Is the p99 any worse with about 1,000 processes?

### 16 workers (8a3d83f7)

This run held the load, and [its table](where-the-time-goes.md) chose the next changes. The 8 workers of the fifth attempt were too few only for the catch-up: these 16 used 58 cores.

### 12 workers on busy hosts (63d05be5)

The workers' hosts lost 27% of their CPU time to other guests on average, and two lost 56%. All 289 checked answers were right; 15 of the 16 closing totals timed out.

| Period | Result |
| --- | --- |
| Cold start | 127,791 panels failed in 225 s, and writes fell 95 s behind. |
| Steady, at a third of the window | The p99 of each 5 s was 150 to 545 ms. |
| A worker is killed, and returns after 45 s | 11,478 panels failed in 100 s. |
| A worker is paused; a log node is killed | No panel failed, and the p99 stayed within 938 and 492 ms. |
| 944 scanners join, 59 on each host | From two minutes later to the end, 94% of the panels failed. |

**One gateway held back all writes.** Four of six recovered from their logins in 25 s. One stayed at 98% CPU for 100 s, answered 60 queries a second, and took 10 to 15 s for a write. Its clients timed out, disconnected and logged in again.
Generators chose a gateway at random and a producer has one request in flight, so every producer waited for it. They now choose the one with the fewest pending requests, as a real balancer can, and gateways pace their logins.
The first change is in the benchmark, so it is no gain of the product; the two were not measured apart.

**A slow object store started a collapse that did not end.** The new scanners' connections loaded the six 2-core hosts of the stand-in store, and its probes began to time out.
We had expected only the analysts to suffer. Instead, from the logs and counters:

1. Each sampled worker found a peer whose probe had succeeded, and refused all calls for 1 to 10 s as isolated.
2. No group was complete, so workers presumably began to load each other's shards. They received 50 to 200 MB/s each, and grew from 20 to 25-30 GiB.
3. That continued for the three minutes after the scanners had been removed. Tiering had stalled, and the log's disks filled.

A worker now isolates itself at once only if a whole other group is better off, and otherwise after 20 s. That should remove the trigger; the case was not run again. **The second step is open:** a worker's budget has little room for
another's shards at this rate, and we found nothing that ends the substitution.

### 971 processes (e7f49045)

The same roles ran on quieter hosts, with ten object-store hosts of 4 cores, and 930 more scanners on 30 hosts from the start. The window was 20 to 70% full. All 300 checked answers were right, and no ad hoc query failed.

| Period | Failed panels | Median of the 5 s periods' p50 | Their p99: least, median, most |
| --- | --- | --- | --- |
| Cold start, 95 s | 52,926 | | |
| With the 930 scanners, 180 s | 0 | 37 ms | 77, 102, 164 ms |
| The 30 s after all of them are killed | 0 | 30 ms | 60, 102, 282 ms |
| Without them, 130 s | 0 | 31 ms | 66, 92, 170 ms |

The scanners used 120 cores for the work of 40 analysts, mostly as 930 separate JVMs; two scanners used 11. The analysts' throughput with the pool was not recorded.

### Faults with a full window (9eac238b)

[The docs](../docs/performance-scale.md#faults) have the figures. The catch-up after the cold start reached 7.8M changes a second and failed no panel, where 6M had caused a collapse on 16 workers. These findings are open:

- **A returning gateway gets a flood.** With no pending request, it attracts the balancer's next ones, and is still compiling. That is the probable cause of its 1,135 failed panels, and a cost of the balancer's new rule.
- **The log filled its disks.** Free space fell steadily from the loss of a tiering node on, though tiering itself lagged by at most 158 s and then by 39. We suspect that a new owner of the trimming waits for two offload intervals; it was not traced.
- **A tiering node's share of a round outgrew its message.** From the 19th minute on, replies of 70 to 80 MB exceeded the limit of 64 MiB. One table's lag rose from 26 to 56 s.
- **A restart with a full window does not end.** Workers received 200 to 350 MB/s for 30 s and had their rows after 40 to 80 s. Then 120 s of delayed writes arrived at 7M a second. The workers with three shards were at their budget of segments, and kept receiving 100 to 230 MB/s; those with two received 40.
  So they presumably evicted rows and loaded them again.

### 8 workers (9eac238b)

We predicted that these could not hold the window, because a worker with three shards had filled its budget of 9.7 GB in the previous run. That was wrong: a worker keeps unused rows for 12 minutes, and four shards' window took 7.9 GB.
The p99 was the same as with 12 workers, on 33 worker cores against 44, since each refresh calls four workers and not six. The size that collapsed in the fifth attempt thus holds the load.

## A long tail at 1.2M changes a second, before release 0.1.0

Tiering of both tables was paused for about 250 s at 1.2M changes a second, with no dashboards or analysts. There were one gateway, one worker
and two tiering nodes of 8 cores each, and three hosts of 4 cores for the log, the metadata and the object store.

| Measure | Result |
| --- | --- |
| Tail | 305M events and 30M order changes |
| The worker's peak resident memory | 23 GiB, of a budget of 17 GiB on the heap and 8.6 GiB off it |
| `sonmar.cut_offsets` and `sonmar.tiering` with that tail | 0.10 to 0.14 s |
| Archiving the tail while ingest continued | 72 s: 4.7M rows a second, or 3.9 times the ingest rate |
| Closing totals | 6 checked, none wrong |

## The starts of commit 9eac238b

The target, no failed panel, is missed. Both rows are from the same run.

| Start | Result |
| --- | --- |
| New nodes, with an empty window | 27,808 panels failed, all in the first 25 s. Writes fell 31 s behind, and had caught up after 55 s. |
| All nodes but the object store are killed with a full window, and started 5 s later | 42% of the next 210 s of panels failed. The median was under 500 ms after 70 s, but then writes resumed and caught up at 7M changes a second, and **the dashboards had not recovered when the run ended.** Writes had waited 100 s, because the log's disks were full again. The tables' totals were right afterwards. |

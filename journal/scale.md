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
